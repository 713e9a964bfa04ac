import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from furrow._http import Connection


class Muddler(ThreadingHTTPServer):
    """Its first answer is to somebody else's request."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Answerer)
        self.callers: list[int] = []


class Answerer(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Muddler

    def do_GET(self) -> None:
        self.server.callers.append(self.client_address[1])
        is_own = len(self.server.callers) > 1
        body = b'{"own": true}' if is_own else b'{"own": false}'
        self.send_response(200)
        self.send_header("Furrow-Request-Id", self.headers["Furrow-Request-Id"] if is_own else "other")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_an_answer_to_another_request_is_asked_for_again_on_a_new_connection() -> None:
    with Muddler() as server:
        threading.Thread(target=server.serve_forever).start()
        connection = Connection([f"http://127.0.0.1:{server.server_port}"], "secret", None)
        try:
            assert connection.get("/v1/whoami") == {"own": True}
            assert len(set(server.callers)) == 2
        finally:
            connection.close()
            server.shutdown()
