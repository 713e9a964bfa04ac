import json
import os
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

import pytest

import furrow

ROOT = Path(__file__).parents[2]
_FIRST_SEED = int(os.environ.get("FURROW_FIRST_SEED", "1"))
SEEDS = range(_FIRST_SEED, _FIRST_SEED + int(os.environ.get("FURROW_SEEDS", "1")))


class Node(NamedTuple):
    port: int
    token: str

    @property
    def url(self) -> str:
        return f"http://127.0.0.1:{self.port}"


def free_port() -> int:
    """One below those of the other suites and of outgoing connections, with its neighbour free too."""
    for port in range(11_000, 11_500, 10):
        with socket.socket() as first, socket.socket() as second:
            if first.connect_ex(("127.0.0.1", port)) and second.connect_ex(("127.0.0.1", port + 1)):
                return port
    raise RuntimeError("no free port")


@contextmanager
def running(folder: Path, *options: str | Path, nodes: int = 1) -> Iterator[Node]:
    with pytest.MonkeyPatch.context() as environment:
        environment.setenv("XDG_STATE_HOME", f"{folder}-state")
        port = free_port()
        command = [ROOT / "furrow", "cluster"]
        start = ["start", "--dir", folder, "--nodes", str(nodes), "--port", str(port), *options]
        subprocess.run([*command, *start], check=True)
        try:
            cluster = json.loads((folder / "cluster.json").read_text())
            yield Node(port, cluster["token"])
        finally:
            subprocess.run([*command, "stop", "--dir", folder], check=True)


@pytest.fixture(scope="session")
def node(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Node]:
    with running(tmp_path_factory.mktemp("cluster")) as started:
        yield started


@pytest.fixture(scope="session")
def client(node: Node) -> Iterator[furrow.Client]:
    """A client of a real node, whose first URL has nobody listening."""
    urls = f"http://127.0.0.1:{node.port + 5},{node.url}"
    with furrow.Client(urls, node.token) as connected:
        yield connected
