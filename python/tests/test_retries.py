import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import httpx
import pytest
from conftest import Node

import furrow


class Door(HTTPServer):
    """A proxy before a node. It notes the calls, and can delay them or turn them away."""

    def __init__(self, node: Node) -> None:
        super().__init__(("127.0.0.1", 0), Doorman)
        self.node = httpx.Client(base_url=node.url)
        self.timeouts: list[str | None] = []
        self.delay = 0.0
        self.shut = False
        self.sheds = False


class Doorman(BaseHTTPRequestHandler):
    server: Door

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.server.timeouts.append(self.headers.get("Furrow-Timeout"))
        time.sleep(self.server.delay)
        if self.server.shut:
            answer = httpx.Response(503, json={"error": {"code": "unavailable", "message": "shut"}})
        elif self.server.sheds:
            error = {"error": {"code": "overloaded", "message": "shed"}}
            answer = httpx.Response(429, json=error, headers={"Furrow-Shed": "true"})
        else:
            answer = self.server.node.post(self.path, headers=dict(self.headers), content=body)
        self.send_response(answer.status_code)
        for name in ("Furrow-Retry", "Furrow-Shed"):
            if name in answer.headers:
                self.send_header(name, answer.headers[name])
        self.end_headers()
        self.wfile.write(answer.content)


@pytest.fixture
def doors(node: Node) -> Iterator[list[Door]]:
    with Door(node) as first, first.node, Door(node) as second, second.node:
        for door in (first, second):
            threading.Thread(target=door.serve_forever).start()
        yield [first, second]
        for door in (first, second):
            door.shutdown()


@pytest.fixture
def caller(node: Node, doors: list[Door]) -> Iterator[furrow.Client]:
    urls = ",".join(f"http://127.0.0.1:{door.server_port}" for door in doors)
    with furrow.Client(urls, node.token) as connected:
        yield connected


@pytest.fixture(scope="module", autouse=True)
def models(client: furrow.Client) -> None:
    """`current` has a stream that is always current, and `lagging` one that has stopped."""
    for name in ("current", "lagging"):
        view = {
            "name": name,
            "version": 1,
            "team": "risk",
            "entity": "borrower",
            "time": "at",
            "feed": "stream",
            "watermark": "caught_up",
            "complete_from": "2020-01-01T00:00:00Z",
            "features": {"grade": "long"},
        }
        gate = {"model": name, "team": "risk", "checks": {"recorded": ["review"]}}
        client.apply({"views": [view], "gates": [gate]})
        model = "model: {kind: linear, weights: [1], missing: 0}"
        client.post(
            "/v1/models", {"text": f"{{name: {name}, team: risk, features: ['{name}@v1:grade'], {model}}}"}
        )
        client.record(name, 1, "review", passed=True)
        client.promote(name, 1)
    client.apply({"views": [view | {"watermark": "event_time"}]})
    deadline = time.monotonic() + 60
    while refusal(client, "lagging") is None and time.monotonic() < deadline:
        time.sleep(0.1)


def refusal(client: furrow.Client, model: str) -> str | None:
    try:
        client.score(model, 1)
    except furrow.FurrowError as error:
        return error.code
    return None


def test_a_stale_stream_is_not_tried_on_every_node(caller: furrow.Client, doors: list[Door]) -> None:
    assert {refusal(caller, "lagging") for _ in range(10)} == {"stale"}
    assert sum(len(door.timeouts) for door in doors) < 20


def test_a_long_job_is_waited_for_longer_than_a_usual_call(caller: furrow.Client, doors: list[Door]) -> None:
    caller.post("/v1/nightly", {})

    assert {timeout for door in doors for timeout in door.timeouts} == {str(12 * 3_600_000)}


def test_nodes_that_shed_get_few_scores_until_they_answer_again(
    caller: furrow.Client, doors: list[Door]
) -> None:
    for door in doors:
        door.sheds = True
    began = time.monotonic()

    assert {refusal(caller, "current") for _ in range(1_000)} == {"overloaded"}
    assert sum(len(door.timeouts) for door in doors) < 10 + 10 * (time.monotonic() - began)

    for door in doors:
        door.sheds = False
    time.sleep(1)
    assert {refusal(caller, "current") for _ in range(20)} == {None}


def test_retries_keep_within_a_budget(caller: furrow.Client, doors: list[Door]) -> None:
    for door in doors:
        door.shut = True
    began = time.monotonic()

    assert {refusal(caller, "current") for _ in range(40)} == {"unavailable"}

    budget = 60 + 0.05 * 40 + 6 * (time.monotonic() - began)
    assert sum(len(door.timeouts) for door in doors) <= 40 + budget


def test_a_node_that_refuses_costs_no_score(caller: furrow.Client, doors: list[Door]) -> None:
    for turn in range(100):
        doors[0].shut, doors[1].shut = turn % 2 == 0, turn % 2 == 1
        assert refusal(caller, "current") is None


def test_a_slow_node_is_left_and_told_how_long_the_caller_waits(
    caller: furrow.Client, doors: list[Door]
) -> None:
    doors[0].delay = 0.06

    for _ in range(4):
        caller.score("current", 1)

    assert doors[0].timeouts == ["2000"] * 3
