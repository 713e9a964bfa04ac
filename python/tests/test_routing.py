import json
import random
import re
import threading
import time
from contextlib import closing, suppress
from fractions import Fraction
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest
import xxhash
from conftest import running

import furrow
from furrow._http import Connection
from furrow._routing import Router, Topology
from furrow.results import Json

BALANCER = "http://balancer"
A, B, C = NODES = ["http://a", "http://b", "http://c"]


class Network:
    """Three nodes with one shard, whose copies are on A and B."""

    def __init__(self, *given: str) -> None:
        self.now = 0.0
        self.slow: set[str] = set()
        self.reachable = {*given, *NODES}
        self.asked: list[str] = []
        self.router = Router(given, self.fetch, lambda: self.now)

    def fetch(self, url: str) -> Json | None:
        self.asked.append(url)
        nodes = [{"name": url, "url": url, "live": True, "slow": url in self.slow} for url in NODES]
        topology = {"shards": 1, "splits": 0, "nodes": nodes, "placement": [[A, B]]}
        return topology if url in self.reachable else None

    def order_after(self, scores: int, seconds: float = 2) -> list[str]:
        for _ in range(scores):
            self.router.count_score()
        self.now += seconds
        self.router.refresh()
        return self.router.in_order(42)


def test_a_busy_client_asks_the_primary_and_a_quiet_one_keeps_its_connection() -> None:
    network = Network(C)

    assert network.order_after(100) == [A, B, C]
    assert network.order_after(1) == [C]


def test_a_node_that_the_cluster_calls_slow_comes_last_until_it_is_cleared() -> None:
    network = Network(A, C)
    network.order_after(100)

    network.slow = {A}
    assert network.order_after(100) == [B, C, A]
    assert network.router.in_order() == [C, A]
    network.slow = set()
    assert network.order_after(100) == [A, B, C]


def test_a_copy_with_late_answers_gives_way_for_a_moment() -> None:
    network = Network(C)
    network.order_after(100)

    for _ in range(3):
        network.router.answered(A, 0.05)

    assert network.router.in_order(42) == [B, A, C]
    assert network.order_after(100) == [A, B, C]


def test_nodes_behind_a_balancer_get_no_score_and_few_probes() -> None:
    network = Network(BALANCER)
    network.reachable = {BALANCER}

    assert [network.order_after(100) for _ in range(5)] == [[BALANCER]] * 5
    assert network.asked.count(A) == 1


def test_the_token_never_goes_from_https_to_plain_http() -> None:
    network = Network("https://balancer")

    assert network.order_after(100) == ["https://balancer"]
    assert set(network.asked) == {"https://balancer"}


@pytest.mark.parametrize("splits", [0, 1, 2, 3, 5, 9, 10])
def test_keys_find_their_shard_while_shards_split(splits: int) -> None:
    ranges = [(Fraction(shard, 3), Fraction(shard + 1, 3)) for shard in range(3)]
    for _ in range(splits):
        low, high = ranges.pop(0)
        ranges += [(low, (low + high) / 2), ((low + high) / 2, high)]
    names = [str(low) for low, _ in sorted(ranges)]
    nodes = [{"name": name, "url": name, "live": True} for name in names]
    topology = Topology.of(
        {"shards": len(names), "splits": splits, "nodes": nodes, "placement": [[name] for name in names]}
    )

    for key in random.Random(splits).sample(range(10**9), 300):
        place = Fraction(xxhash.xxh3_64_intdigest(str(key).encode()), 2**64)
        assert topology.copies_of(key) == [str(low) for low, high in ranges if low <= place < high]


class Copy(ThreadingHTTPServer):
    """One of two nodes with a copy of the only shard."""

    def __init__(self, topology: Json) -> None:
        super().__init__(("127.0.0.1", 0), CopyHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.topology = topology
        topology["nodes"].append({"name": self.url, "url": self.url, "live": True})
        topology["placement"][0].append(self.url)
        self.awake = threading.Event()
        self.awake.set()
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()


class CopyHandler(BaseHTTPRequestHandler):
    server: Copy

    def do_GET(self) -> None:
        self.answer(self.server.topology)

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        self.server.awake.wait()
        self.answer({"by": self.server.url})

    def answer(self, body: Json) -> None:
        with suppress(ConnectionError):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(body).encode())


def test_a_frozen_copy_holds_a_score_for_only_a_part_of_its_wait() -> None:
    topology: Json = {"shards": 1, "splits": 0, "nodes": [], "placement": [[]]}
    primary, other = Copy(topology), Copy(topology)
    with closing(Connection([other.url], "token", None)) as cluster:
        score = partial(cluster.look_up, "/score", {"entity": 1}, wait=8)
        deadline = time.monotonic() + 60
        while score()["by"] != primary.url or len(cluster._own().nodes.reachable_copies(1)) < 2:
            assert time.monotonic() < deadline
        primary.awake.clear()
        began = time.monotonic()

        assert score()["by"] == other.url
        assert time.monotonic() - began < 8
    primary.awake.set()
    for copy in (primary, other):
        copy.shutdown()
        copy.server_close()


def test_a_busy_client_s_scores_are_not_forwarded(tmp_path: Path) -> None:
    with (
        running(tmp_path / "cluster", "--copies", "1", nodes=2) as node,
        furrow.Client(node.url, node.token) as client,
    ):
        view = {"name": "sums", "version": 1, "team": "risk", "inputs": {"x": "long"}}
        gate = {"model": "double", "team": "risk", "checks": {"recorded": ["review"]}}
        client.apply({"views": [view | {"features": {"x": {"expr": "x"}}}], "gates": [gate]})
        model = "features: ['sums@v1:x'], model: {kind: linear, weights: [2], missing: 0}"
        client.post("/v1/models", {"text": f"{{name: double, team: risk, {model}}}"})
        client.record("double", 1, "review", passed=True)
        client.promote("double", 1)
        urls = [member["url"] for member in client.get("/v1/topology")["nodes"]]

        def forwarded() -> float:
            headers = {"Authorization": f"Bearer {node.token}"}
            metrics = "".join(httpx.get(url + "/metrics", headers=headers).text for url in urls)
            return sum(map(float, re.findall(r"^furrow_forwarded_scores_total\S* (\S+)", metrics, re.M)))

        def forwarded_of_a_round() -> float:
            before = forwarded()
            for key in [*range(20), *(f"card-{number}" for number in range(20))]:
                assert client.score("double", key, inputs={"x": 3}).score == 6
            return forwarded() - before

        assert forwarded_of_a_round() > 0
        deadline = time.monotonic() + 60
        while forwarded_of_a_round() > 0:
            assert time.monotonic() < deadline
