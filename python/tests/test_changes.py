import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer

import httpx
import pandas as pd
import pytest
from conftest import Node

import furrow


class Hoarder(HTTPServer):
    """A proxy before a node. It hangs up on the first post and keeps it, and turns the others away."""

    def __init__(self, node: Node) -> None:
        super().__init__(("127.0.0.1", 0), Keeper)
        self.node = httpx.Client(base_url=node.url)
        self.kept: list[httpx.Request] = []


class Keeper(BaseHTTPRequestHandler):
    server: Hoarder

    def do_GET(self) -> None:
        self.reply(self.server.node.get(self.path, headers=dict(self.headers)))

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.kept:
            self.reply(httpx.Response(403, json={"error": {"code": "forbidden", "message": "no"}}))
        else:
            request = self.server.node.build_request(
                "POST", self.path, headers=dict(self.headers), content=body
            )
            self.server.kept.append(request)

    def reply(self, answer: httpx.Response) -> None:
        self.send_response(answer.status_code)
        self.end_headers()
        self.wfile.write(answer.content)


@pytest.fixture
def hoarder(node: Node) -> Iterator[Hoarder]:
    with Hoarder(node) as server, server.node:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def approve_two_versions(client: furrow.Client, name: str) -> None:
    view = {
        "name": "asked",
        "version": 1,
        "team": "risk",
        "inputs": {"x": "double"},
        "features": {"a": {"expr": "x"}},
    }
    client.apply(
        {"views": [view], "gates": [{"model": name, "team": "risk", "checks": {"recorded": ["review"]}}]}
    )
    for version in (1, 2):
        model = f"model: {{kind: linear, weights: [{version}], missing: 0}}"
        client.post(
            "/v1/models", {"text": f"{{name: {name}, team: risk, features: ['asked@v1:a'], {model}}}"}
        )
        client.record(name, version, "review", passed=True)


def test_a_promotion_that_failed_does_not_land_later(
    client: furrow.Client, node: Node, hoarder: Hoarder
) -> None:
    approve_two_versions(client, "abandoned")
    with (
        furrow.Client(f"http://127.0.0.1:{hoarder.server_port}", node.token) as distant,
        pytest.raises(furrow.FurrowError),
    ):
        distant.promote("abandoned", 1)

    assert hoarder.node.send(hoarder.kept[0]).status_code == 408


def test_a_move_can_name_the_last_one_that_its_caller_saw(client: furrow.Client) -> None:
    approve_two_versions(client, "watched")
    first = client.promote("watched", 1)
    second = client.promote("watched", 2, unmoved_since=first.accepted_at)

    with pytest.raises(furrow.FurrowError, match="no move after"):
        client.rollback("watched", unmoved_since=first.accepted_at)
    assert client.rollback("watched", unmoved_since=second.accepted_at).version == 1


def test_a_gate_run_that_failed_is_not_recorded_later(
    client: furrow.Client, node: Node, hoarder: Hoarder
) -> None:
    approve_two_versions(client, "measured")
    client.apply({"gates": [{"model": "measured", "team": "risk", "checks": {"shadow": {}}}]})
    with (
        furrow.Client(f"http://127.0.0.1:{hoarder.server_port}", node.token) as distant,
        pytest.raises(furrow.FurrowError),
    ):
        distant.run_gate("measured", 1)

    assert hoarder.node.send(hoarder.kept[0]).status_code == 408


def test_a_killed_clients_change_gives_way_to_a_later_one(
    client: furrow.Client, node: Node, hoarder: Hoarder
) -> None:
    approve_two_versions(client, "orphaned")
    program = "import furrow, sys; furrow.Client(*sys.argv[1:]).promote('orphaned', 1)"
    proxy = f"http://127.0.0.1:{hoarder.server_port}"
    with subprocess.Popen([sys.executable, "-c", program, proxy, node.token]) as doomed:
        while not hoarder.kept and doomed.poll() is None:
            time.sleep(0.05)
        doomed.kill()
    client.promote("orphaned", 2)

    assert hoarder.node.send(hoarder.kept[0]).status_code == 408


def test_a_gate_run_that_outlasts_its_deadline_is_confirmed_and_not_repeated(
    client: furrow.Client, node: Node
) -> None:
    approve_two_versions(client, "lengthy")
    client.apply({"gates": [{"model": "lengthy", "team": "risk", "checks": {"shadow": {}}}]})
    run = f"{node.url}/v1/models/lengthy/versions/1/gate-runs"
    headers = {"Authorization": f"Bearer {node.token}", "Idempotency-Key": "lengthy"}
    passed = {"Furrow-Deadline": client.get("/v1/time")["time"]}

    assert httpx.post(run, json={}, headers=headers | passed, timeout=60).status_code == 408
    between = client.get("/v1/time")["time"]
    approve_two_versions(client, "meanwhile")
    snapshot = httpx.post(run, json={}, headers=headers, timeout=60).json()["snapshot"]
    assert datetime.fromisoformat(snapshot) <= datetime.fromisoformat(between)


def test_many_changes_to_one_table_at_once_all_land(client: furrow.Client) -> None:
    view = {"name": "crowded", "version": 1, "team": "risk", "entity": "holder", "time": "at"}
    client.apply({"views": [view | {"features": {"cap": "long"}}]})

    def load(day: int) -> int:
        start = datetime(2026, 1, day, tzinfo=UTC)
        rows = pd.DataFrame({"holder": [day], "at": [start], "cap": [day]})
        return client.load("crowded@v1", rows, start, start + timedelta(days=1)).added

    with ThreadPoolExecutor(30) as threads:
        assert sum(threads.map(load, range(1, 31))) == 30
