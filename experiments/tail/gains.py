#!/usr/bin/env python3
"""gains.py FOLDER:RUN...: fits what each switch does to a span's figures, in percent, with its standard error.

Each span's figure is the median over the drivers. The cores that the hosts withheld in it are fitted too.
"""

import json
import pathlib
import sys

import numpy as np

rows: list[tuple[int, set[str], dict[str, float], list[float]]] = []
for index, argument in enumerate(sys.argv[1:]):
    name, run = argument.split(":")
    folder = pathlib.Path(name)
    turns = [set(line.split()) for line in next(folder.glob(f"*/{run}.turns")).read_text().splitlines()]
    spans = np.concatenate([np.load(file)["spans"] for file in folder.glob(f"*/{run}.npz")])
    machines = [{one["span"]: one for one in map(json.loads, file.read_text().splitlines())} for file in folder.glob(f"*/{run}.samples")]
    for span in map(int, np.unique(spans[:, 0])):
        steps = [(samples[span], samples[span + 1]) for samples in machines if span in samples and span + 1 in samples]
        nodes = [(a, b) for a, b in steps if "wal" in a["threads"]]
        if len(nodes) < 3:
            continue

        def used(prefix: str, field: int, nodes: list = nodes) -> float:
            return sum(max(0, b["threads"][t][field] - a["threads"].get(t, (0, 0))[field]) for a, b in nodes for t in b["threads"] if t.startswith(prefix))

        _, _, _, p50, p99, p999, _, echo99, _ = np.median(spans[spans[:, 0] == span], axis=0)
        figures = {"p50": p50, "p99": p99, "p99.9": p999, "echo p99": echo99, "p99/echo": p99 / echo99}
        figures |= {"node CPU": used("", 0), "loops ran": used("http", 0), "loops waited": used("http", 1)}
        withheld = [(b["cpu"][7] - a["cpu"][7]) / 500 for a, b in nodes]
        others = sum(b["cpu"][7] - a["cpu"][7] for a, b in steps) / 500 - sum(withheld)
        rows.append((index, turns[span % len(turns)], figures, [np.log(0.2 + max(withheld)), np.log(0.3 + sum(withheld)), np.log(0.5 + others)]))

groups: dict[tuple[bool, ...], list[str]] = {}
for switch in sorted(set().union(*(on for _, on, _, _ in rows))):
    groups.setdefault(tuple(switch in on for _, on, _, _ in rows), []).append(switch)
groups = {column: names for column, names in groups.items() if not all(column)}
runs = [[index == run for index, _, _, _ in rows] for run in range(len(sys.argv) - 1)]
design = np.column_stack([*groups, *runs, [hosts for _, _, _, hosts in rows]]).astype(float)
values = np.log([list(figures.values()) for _, _, figures, _ in rows])
fit = np.linalg.lstsq(design, values, rcond=None)[0]
variance = ((values - design @ fit) ** 2).sum(axis=0) / (len(rows) - design.shape[1])
errors = np.sqrt(np.outer(np.diag(np.linalg.pinv(design.T @ design)), variance))
print(f"{len(rows)} spans".ljust(28) + "".join(f"{name:>14}" for name in rows[0][2]))
for i, names in enumerate(groups.values()):
    print(" ".join(names).ljust(28) + "".join(f"{100 * np.expm1(gain):+8.0f} ±{100 * error:3.0f} " for gain, error in zip(fit[i], errors[i], strict=True)))
