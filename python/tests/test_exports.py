"""An export that meets a fault is whole, or nothing takes it for whole."""

import os
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import count
from pathlib import Path

import duckdb
import httpx
import pyarrow as pa
import pytest
from conftest import ROOT, Node

import furrow

ROWS = 40_000
TABLE = "exported_notes"


class Gateway(ThreadingHTTPServer):
    """Passes on none of a node's headers. A test may change the answers that are pages."""

    def __init__(self, node: Node) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.node = node
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.pages = count()
        self.change: Callable[[int, httpx.Response], httpx.Response] = lambda _, answer: answer


class Relay(BaseHTTPRequestHandler):
    server: Gateway

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        url = self.server.node.url + self.path
        answer = httpx.post(url, headers=dict(self.headers), content=body, timeout=60)
        if self.path.endswith("/rows"):
            answer = self.server.change(next(self.server.pages), answer)
        self.send_response(answer.status_code)
        self.end_headers()
        self.wfile.write(answer.content)


@pytest.fixture(scope="module", autouse=True)
def notes(client: furrow.Client) -> None:
    """One writer's rows take several pages."""
    columns = {"entity": "writer", "id": "id", "time": "at", "fields": {"note": "string"}}
    stream = {"watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    client.apply({"sources": [{"name": TABLE, "team": "risk"} | columns | stream]})
    same = {"at": datetime(2026, 7, 1, tzinfo=UTC), "note": "x" * 300}
    rows = {name: pa.repeat(value, ROWS) for name, value in same.items()}
    client.ingest(TABLE, pa.table(rows | {"id": range(ROWS), "writer": [*range(100), *[0] * (ROWS - 100)]}))


@pytest.fixture
def gateway(node: Node) -> Iterator[Gateway]:
    with Gateway(node) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def export(gateway: Gateway, out: Path) -> int:
    with furrow.Client(gateway.url, gateway.node.token) as client:
        return int(client.export(TABLE, out)["rows"])


def count_by_sql(out: Path) -> int:
    return int(duckdb.execute(f"SELECT count(DISTINCT id) FROM '{out}/*.parquet'").fetchall()[0][0])


def refusal(status: int, code: str) -> httpx.Response:
    return httpx.Response(status, json={"error": {"code": code, "message": "no page"}})


def test_a_missing_header_ends_no_cursor(gateway: Gateway, tmp_path: Path) -> None:
    assert export(gateway, tmp_path) == count_by_sql(tmp_path) == ROWS


def test_a_page_that_expires_is_asked_for_again(gateway: Gateway, tmp_path: Path) -> None:
    gateway.change = lambda number, answer: refusal(408, "expired") if number == 1 else answer

    assert export(gateway, tmp_path / "out") == count_by_sql(tmp_path / "out") == ROWS


def test_a_page_that_is_cut_after_its_schema_is_not_empty(gateway: Gateway, tmp_path: Path) -> None:
    def cut(_: int, answer: httpx.Response) -> httpx.Response:
        return httpx.Response(
            200, content=answer.content[: 8 + int.from_bytes(answer.content[4:8], "little")]
        )

    gateway.change = cut
    with pytest.raises(furrow.FurrowError, match="cut short"):
        export(gateway, tmp_path)


@pytest.mark.parametrize("name", ["new", ""])
def test_a_failed_export_leaves_nothing(gateway: Gateway, tmp_path: Path, name: str) -> None:
    gateway.change = lambda number, answer: refusal(410, "gone") if number == 3 else answer

    with pytest.raises(furrow.FurrowError, match="no page"):
        export(gateway, tmp_path / name)
    assert not list((tmp_path / name).iterdir())


@pytest.mark.parametrize("name", ["new", ""])
def test_a_killed_export_is_read_by_nothing(gateway: Gateway, tmp_path: Path, name: str) -> None:
    out = tmp_path / name
    environment = os.environ | {"FURROW_TOKEN": gateway.node.token, "PYTHONPATH": os.pathsep.join(sys.path)}
    program = f"import furrow; furrow.Client({gateway.url!r}).export({TABLE!r}, {str(out)!r})"

    def kill(_: int, answer: httpx.Response) -> httpx.Response:
        if "Furrow-Next" in answer.headers and list(out.rglob("part-*")):
            job.kill()
        return answer

    gateway.change = kill
    with subprocess.Popen([sys.executable, "-c", program], env=environment) as job:
        assert job.wait() < 0

    with pytest.raises(duckdb.Error, match=r"No files found|unfinished-export"):
        count_by_sql(out)
    patch = [ROOT / "furrow", "patch", TABLE, out]
    done = subprocess.run(patch, env=environment | {"FURROW_URL": gateway.node.url}, capture_output=True)
    assert b"has not finished" in done.stderr
