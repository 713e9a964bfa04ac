#!/usr/bin/env python3
"""sample.py SECONDS [PID]: prints a line of JSON every 5 s with the machine's times, and those of the process's threads by name."""

import collections
import json
import pathlib
import re
import sys
import time


def threads(pid: str) -> dict[str, list[int]]:
    times: dict[str, list[int]] = collections.defaultdict(lambda: [0, 0])
    for task in pathlib.Path(f"/proc/{pid}/task").glob("*"):
        try:
            name = re.sub(r"[-#\d ]+$", "", (task / "comm").read_text().strip())
            ran, waited, _ = map(int, (task / "schedstat").read_text().split())
        except OSError:
            continue
        times[name][0] += ran
        times[name][1] += waited
    return times


def line_of(file: str, name: str) -> list[int]:
    lines = (line.split() for line in pathlib.Path(file).read_text().splitlines())
    return next(([int(word) for word in words[words.index(name) + 1 :]] for words in lines if name in words), [])


for _ in range(int(sys.argv[1]) // 5):
    time.sleep(5 - time.time() % 5)
    sample = {"span": round(time.time() / 5), "cpu": line_of("/proc/stat", "cpu"), "disk": line_of("/proc/diskstats", "vda")}
    print(json.dumps(sample | {"threads": threads(sys.argv[2]) if sys.argv[2:] else {}}), flush=True)
