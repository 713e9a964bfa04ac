"""Counts what each node of a cluster takes, at equal load for each. See README.md."""

import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

SHARDS_A_NODE = 4
REQUESTS_A_NODE = int(os.environ.get("REQUESTS_A_NODE", "50"))
WARMUP_SECONDS = int(os.environ.get("WARMUP_SECONDS", "50"))
COUNTED_SECONDS = 10


def bench(furrow: str, nodes: int, folder: str, options: list[str]) -> subprocess.Popen[str]:
    sizes = {
        "nodes": nodes,
        "shards": SHARDS_A_NODE * nodes,
        "partitions": SHARDS_A_NODE * nodes,
        "borrowers": 200 * nodes,
        "rate": REQUESTS_A_NODE * nodes,
        "event-rate": 30 * REQUESTS_A_NODE * nodes,
        "backfill-rate": 0,
        "node-memory": 0.375,
        "warmup": f"{WARMUP_SECONDS}s",
        "ramp": "10s",
        "duration": f"{COUNTED_SECONDS + 5}s",
        "progress-every": "2s",
        "dir": folder,
    }
    command = [furrow, "bench", *(f"--{name}={value}" for name, value in sizes.items()), *options]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def sample(pids: list[int]) -> dict[int, Counter[str]]:
    found = {pid: Counter[str]() for pid in pids}
    for line in subprocess.check_output(["ss", "-tinpOH"], text=True).splitlines():
        owner, sent = re.search(r"pid=(\d+)", line), re.search(r"data_segs_out:(\d+)", line)
        if owner and int(owner[1]) in found:
            found[int(owner[1])].update(connections=1, packets=int(sent[1]) if sent else 0)
    for pid, counts in found.items():
        stat = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        counts["millicores"] = (int(stat[11]) + int(stat[12])) * 1000 // os.sysconf("SC_CLK_TCK")
        status = Path(f"/proc/{pid}/status").read_text()
        counts["MiB"] = int(status.split("RssAnon:")[1].split()[0]) // 1024
    return found


def count(folder: str) -> str:
    cluster = json.loads(Path(folder, "cluster/cluster.json").read_text())
    pids = [node["pid"] for node in cluster["nodes"]]
    before, began = sample(pids), time.monotonic()
    time.sleep(COUNTED_SECONDS)
    after, seconds = sample(pids), time.monotonic() - began
    rates = {
        name: [(after[pid][name] - before[pid][name]) / seconds for pid in pids]
        for name in ("packets", "millicores")
    }
    levels = {name: [after[pid][name] for pid in pids] for name in ("connections", "MiB")}
    return "; ".join(
        f"{name} {statistics.mean(values):.0f}, at most {max(values):.0f}"
        for name, values in (rates | levels).items()
    )


def main(furrow: str, sizes: str, *options: str) -> None:
    for nodes in map(int, sizes.split(",")):
        with (
            tempfile.TemporaryDirectory() as folder,
            bench(furrow, nodes, folder, list(options)) as run,
        ):
            assert run.stdout
            counts = None
            for line in run.stdout:
                print(line, end="", file=sys.stderr)
                if counts is None and "measured:" in line:
                    counts = count(folder)
            print(f"{nodes} nodes: {counts}; the benchmark's status {run.wait()}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
