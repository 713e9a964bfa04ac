"""What a hop costs: forward.py FURROW FOLDER [RATE], with an unpacked release's `furrow`

Starts two nodes with one copy of each shard, and scores keys of the first and then of the second
through the first. It prints the CPU of both nodes' event loops, in microseconds a request.
"""

import json
import re
import shutil
import socket
import ssl
import subprocess
import sys
import time
from pathlib import Path

import furrow
import xxhash

command, folder = sys.argv[1], Path(sys.argv[2])
rate = int(sys.argv[3]) if len(sys.argv) > 3 else 3_000
PORT = 13_700


def loops_cpu(pids: list[int]) -> float:
    tasks = [task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()]
    loops = [task for task in tasks if task.exists() and (task / "comm").read_text().startswith("http")]
    return sum(int((task / "schedstat").read_text().split()[0]) for task in loops) / 1e3


def score(link: ssl.SSLSocket, token: str, keys: list[int], count: int, gap: float) -> None:
    due = time.perf_counter()
    for number in range(count):
        body = b'{"entity":%d,"inputs":{"x":3}}' % keys[number % len(keys)]
        head = f"POST /v1/models/double/score HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n"
        link.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
        answer = link.recv(4_096)
        assert answer.startswith(b"HTTP/1.1 200") and re.search(rb'"score":6', answer), answer
        due += gap
        while time.perf_counter() < due:
            pass


shutil.rmtree(folder, ignore_errors=True)
lib = Path(command).with_name("lib")
jars = ":".join(str(lib / jar) for jar in (lib / "cli.classpath").read_text().strip().split(":"))
starter = str(Path(__file__).with_name("StartWithTls.java"))
subprocess.run(["java", f"-Dfurrow.lib={lib}", "-cp", jars, starter, str(folder), str(PORT)], check=True)
try:
    cluster = json.loads((folder / "cluster.json").read_text())
    token, pids = cluster["token"], [node["pid"] for node in cluster["nodes"]]
    authority = str(folder / "identity/ca.pem")
    url = f"https://127.0.0.1:{PORT}"
    with furrow.Client(url, token, authority) as client:
        view = {"name": "sums", "version": 1, "team": "risk", "inputs": {"x": "long"}}
        gate = {"model": "double", "team": "risk", "checks": {"recorded": ["review"]}}
        client.apply({"views": [view | {"features": {"x": {"expr": "x"}}}], "gates": [gate]})
        model = "features: ['sums@v1:x'], model: {kind: linear, weights: [2], missing: 0}"
        client.post("/v1/models", {"text": f"{{name: double, team: risk, {model}}}"})
        client.record("double", 1, "review", passed=True)
        client.promote("double", 1)
        placement = client.get("/v1/topology")["placement"]
        hashes = {key: xxhash.xxh3_64_intdigest(str(key).encode()) for key in range(2_000)}
        own = [key for key, hashed in hashes.items() if placement[hashed * len(placement) >> 64] == ["n1"]]
        others = [key for key in range(2_000) if key not in own]
        tls = ssl.create_default_context(cafile=authority)
        link = tls.wrap_socket(socket.create_connection(("127.0.0.1", PORT)), server_hostname="127.0.0.1")
        score(link, token, list(range(2_000)), 150_000, 0)
        for _ in range(3):
            costs = []
            for keys in (own, others):
                before = loops_cpu(pids)
                score(link, token, keys, 3 * rate, 1 / rate)
                costs.append((loops_cpu(pids) - before) / (3 * rate))
            print(f"local {costs[0]:.1f}, forwarded {costs[1]:.1f}, the hop {costs[1] - costs[0]:.1f}")
        began = time.perf_counter()
        before = loops_cpu(pids)
        for key in range(10_000):
            client.score("double", key, inputs={"x": 3})
        took = (time.perf_counter() - began) * 100
        print(f"Python's client: {took:.0f} a call, of which the loops {(loops_cpu(pids) - before) / 1e4:.1f}")
finally:
    subprocess.run([command, "cluster", "stop", "--dir", str(folder)], stdout=subprocess.DEVNULL)
