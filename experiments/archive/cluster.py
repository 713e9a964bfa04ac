"""Calls to a local cluster, through its cluster.json."""

import json
import ssl
import urllib.request
from pathlib import Path
from typing import Any


# The benchmark's, with its usual seed.
BORROWERS = range(454181028, 454181028 + 200)


class Cluster:
    def __init__(self, folder: Path) -> None:
        described = json.loads((folder / "cluster.json").read_text())
        self.token: str = described["token"]
        self.urls: list[str] = [node["url"] for node in described["nodes"]]
        authority = folder / "identity/ca.pem"
        self.tls = ssl.create_default_context(cafile=authority) if authority.exists() else None

    def text(self, path: str, body: object = None, node: int = 0) -> str:
        request = urllib.request.Request(
            self.urls[node] + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request, context=self.tls, timeout=60) as answer:
            return str(answer.read().decode())

    def call(self, path: str, body: object = None, node: int = 0) -> Any:
        return json.loads(self.text(path, body, node))

    def metric(self, name: str) -> float:
        pages = (self.text("/metrics", node=node) for node in range(len(self.urls)))
        lines = (line for page in pages for line in page.splitlines())
        return sum(float(line.split()[-1]) for line in lines if line.startswith((name + " ", name + "{")))
