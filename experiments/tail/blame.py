#!/usr/bin/env python3
"""blame.py FOLDER RUN [TURNS]: says where a run's slowest requests spent their time, for each line of its file of turns.

FOLDER has a subfolder for each machine: a driver's with RUN.npz, and node N's with stalls-N.txt.gz and safepoints-N.txt. All have RUN.samples.
"""

import collections
import gzip
import json
import os
import pathlib
import re
import sys

import numpy as np

SPAN = 5_000_000
folder, run = pathlib.Path(sys.argv[1]), sys.argv[2]
turns = pathlib.Path(sys.argv[3]).read_text().splitlines() if sys.argv[3:] else ["all"]


class Stretches:
    """Times that do not overlap, each of which counts with a weight."""

    def __init__(self, stretches: list[tuple[int, int, float]]) -> None:
        self.edges, self.sums = [0.0], [0.0]
        for start, end, weight in sorted(stretches):
            start = max(start, int(self.edges[-1]))
            self.edges += [start, max(start, end)]
            self.sums += [self.sums[-1], self.sums[-1] + max(0, end - start) * weight]

    def within(self, start: np.ndarray, end: np.ndarray) -> np.ndarray:
        return np.interp(end, self.edges, self.sums) - np.interp(start, self.edges, self.sums)


def pauses_of(node: int) -> Stretches:
    text = "".join(file.read_text() for file in folder.glob(f"*/safepoints-{node}.txt"))
    found = re.findall(r"\[(\d+)ns\].*Total: (\d+) ns", text)
    return Stretches([((int(at) - int(took)) // 1000, int(at) // 1000, 1) for at, took in found])


def stalls_of(node: int, pauses: Stretches) -> dict[tuple[str, int], Stretches]:
    kinds = collections.defaultdict(list)
    for file in folder.glob(f"*/stalls-{node}.txt.gz"):
        rows = np.array(gzip.decompress(file.read_bytes()).split(), dtype=np.int64)
        rows = rows[: len(rows) // 7 * 7].reshape(-1, 7)
        for (thread, start, end, ran, faults, sleeps, preemptions), paused in zip(rows, pauses.within(rows[:, 1], rows[:, 2]), strict=True):
            if paused < 1000:
                kind = "faulted" if faults else "slept" if sleeps else "was preempted" if preemptions else "was withheld"
                computing = min(1, ran / (end - start))
                kinds[f"its loop {kind}", thread].append((start, end, 1 - computing))
                kinds["its loop computed in a long round", thread].append((start, end, computing))
    return {key: Stretches(stretches) for key, stretches in kinds.items()}


def parts_of(rows: np.ndarray) -> dict[str, np.ndarray]:
    _, took, _, due_at, late, sent, read, callers_socket, node, loop, disk_loop, socket, head, turn, disk_from, disk, ended, written, ahead = rows.T[:19]
    out, back = head - ahead - due_at - sent, due_at + read - (head + written - ahead)
    # A tick may fall into a short wait. That evens out in a mean, unless the wait is cut to the trip.
    socket, callers_socket = np.minimum(socket, np.maximum(out - 300, 0)), np.minimum(callers_socket, np.maximum(back - 300, 0))
    parts = {
        "caller: due until handed over": late,
        "caller: until the answered copy is written": sent - late,
        "network, out": out - socket,
        "node: in the socket": socket,
        "node: at the door": turn,
        "node: disk, until collected": disk,
        "node: computing, and other waits": ended - turn - disk,
        "node: answer awaits its write": written - ended,
        "network, back": back - callers_socket,
        "caller: in the socket": callers_socket,
        "caller: parsing": took - read,
        "ALL": took,
    }
    start, end = head - socket, head + written
    for one in map(int, np.unique(node)):
        parts.setdefault("  of the node's: a pause of the JVM", np.zeros(len(rows)))
        parts["  of the node's: a pause of the JVM"] += (node == one) * PAUSES[one].within(start, end)
        for (kind, thread), stretches in STALLS[one].items():
            away = (disk_loop != loop) & (disk > 0)
            theirs = stretches.within(head + disk_from, head + disk_from + disk)
            lost = (loop == thread) * (stretches.within(start, end) - away * theirs) + (away & (disk_loop == thread)) * theirs
            parts[f"  of the node's: {kind}"] = parts.get(f"  of the node's: {kind}", 0) + (node == one) * lost
    return parts


def table(title: str, columns: list[dict[str, float]]) -> None:
    print(f"\n{title}")
    for name in dict.fromkeys(name for column in columns for name in column):
        print(f"{name:50}" + "".join(f"{column.get(name, 0):9.2f}" for column in columns))


def figures(spans: np.ndarray) -> dict[str, float]:
    _, count, missed, p50, p99, p999, echo50, echo99, raced = spans.T
    calm = echo99 < 10_000
    medians = {"p50": p50, "p99": p99, "p99.9": p999, "echo p50": echo50, "echo p99": echo99, "raced echo p99": raced}
    return {"spans": len(spans), "missed": missed.sum(), "missed, %": 100 * missed.sum() / count.sum()} | {
        **{name: np.median(values) / 1000 for name, values in medians.items()},
        "p99 over the echo's, median": np.median(p99 / echo99),
        "p99 over the echo's, geometric mean": np.exp(np.log(p99 / echo99).mean()),
        "spans within 15 ms": (p99 <= 15_000).sum(),
        "spans whose echo is under 10 ms": calm.sum(),
        "of those, within 15 ms": (p99[calm] <= 15_000).sum(),
    }


def cores(samples: list[dict], which: set[int]) -> dict[str, float]:
    steps = [(a, b) for a, b in zip(samples, samples[1:]) if a["span"] in which]
    used: dict[str, float] = collections.defaultdict(float)
    for a, b in steps:
        for name, field in (("idle", 3), ("iowait", 4), ("withheld", 7), ("system", 2), ("softirq", 6)):
            used[name] += (b["cpu"][field] - a["cpu"][field]) / 500 / len(steps)
        for name, (ran, waited) in b["threads"].items():
            before = a["threads"].get(name, (0, 0))
            used["process"] += max(0, ran - before[0]) / 5e9 / len(steps)
            used[f"{name} ran"] += max(0, ran - before[0]) / 5e9 / len(steps)
            used[f"{name} waited"] += max(0, waited - before[1]) / 5e9 / len(steps)
        if a["threads"] and a["disk"]:
            reads, _, _, reading, _, _, sectors, *_ = np.subtract(b["disk"], a["disk"])
            for name, value in (("k reads/s", reads / 5000), ("ms a read", reading / max(1, reads)), ("MB/s written", sectors * 512 / 5e6)):
                used[name] += value / len(steps)
    return used


PAUSES = {node: pauses_of(node) for node in range(16)}
STALLS = {node: stalls_of(node, PAUSES[node]) for node in range(16)}
drivers = [np.load(file) for file in sorted(folder.glob(f"*/{run}.npz"))]
spans = np.concatenate([driver["spans"] for driver in drivers])
requests = np.concatenate([driver["requests"] for driver in drivers])
requests = requests[requests[:, 8] >= 0]
if most := os.environ.get("MOST_ECHO_MS"):  # Leaves out the spans that a host has spoilt.
    calm = [span for span in np.unique(spans[:, 0]) if np.median(spans[spans[:, 0] == span, 7]) < 1000 * float(most)]
    spans, requests = spans[np.isin(spans[:, 0], calm)], requests[np.isin(requests[:, 0] // SPAN, calm)]
kinds = list(dict.fromkeys(turns))
ways = [{int(span) for span in spans[:, 0] if turns[int(span) % len(turns)] == kind} for kind in kinds]
print("Columns:", " | ".join(kinds))
table("Medians over spans, in ms", [figures(spans[np.isin(spans[:, 0], list(way))]) for way in ways])
table("By driver", [figures(driver["spans"]) for driver in drivers])
if len(requests):
    parts, span_of = parts_of(requests), requests[:, 0] // SPAN
    # A few spans that a host has spoilt would otherwise make up most of each mean.
    weights = np.minimum(1, 50_000 / requests[:, 1])
    for title, chosen in (("The slowest 1% of each span, mean ms, each request scaled to at most 50", requests[:, 19] == 1), ("All requests", requests[:, 20] == 1)):
        picks = [chosen & np.isin(span_of, list(way)) for way in ways]
        table(title, [{name: (values * weights)[pick].mean() / 1000 for name, values in parts.items()} for pick in picks])
    picks = [(requests[:, 19] == 1) & (requests[:, 8] == node) for node in np.unique(requests[:, 8])]
    table("The slowest 1%, by node", [{"requests": pick.sum()} | {name: (values * weights)[pick].sum() / max(1, pick.sum()) / 1000 for name, values in parts.items()} for pick in picks])
machines = [[json.loads(line) for line in file.read_text().splitlines()] for file in sorted(folder.glob(f"*/{run}.samples"))]
by_machine = [cores(samples, set().union(*ways)) for samples in machines]
shown = [name for name in dict.fromkeys(name for used in by_machine for name in used) if max(used.get(name, 0) for used in by_machine) > 0.04]
table("Cores, by machine", [{name: used.get(name, 0) for name in shown} for used in by_machine])
nodes = [samples for samples in machines if any("kafka" in name for name in samples[-1]["threads"]) and "wal" in str(samples[-1]["threads"])]
if len(ways) > 1:
    table("Cores of a node", [{name: np.mean([cores(samples, way).get(name, 0) for samples in nodes]) for name in shown} for way in ways])
