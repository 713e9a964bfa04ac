"""Says who used the disk, what it did while short reads were slow, and where the loops slept.

Usage: blame.py FILE, where FILE is from `trace`.
"""

import re
import subprocess
import sys
import time
from collections import Counter, defaultdict

EVENT = re.compile(r"\s*(.*?) +(\d+\.\d+): +\w+:(\w+)\S*: (.*)")
REQUEST = re.compile(r"\S+ (\w+) .*?(\d+) \+ (\d+)")
SHORT_SECTORS = 128
SLOW_MILLIS = 4
BOOT = time.time() - time.monotonic()


def kind_of(flags: str, sectors: int) -> str:
    if "D" in flags:
        return "discard"
    if flags.startswith("R"):
        return "read" if sectors < SHORT_SECTORS else "long read"
    return "write" if sectors else "flush"


def main() -> None:
    fields = "comm,time,event,trace,ip,sym"
    command = ["perf", "script", "-i", sys.argv[1], "-F", fields]
    lines = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    issued: dict[tuple[str, str], float] = {}
    millis: dict[str, list[float]] = defaultdict(list)
    moved: Counter[tuple[str, str]] = Counter()
    slots: dict[int, Counter[str]] = defaultdict(Counter)
    stacks: list[list[str]] = []
    for line in lines.splitlines():
        if not (event := EVENT.match(line)):
            if stacks and line.strip().startswith("ffff"):
                stacks[-1].append(line.split()[1])
            continue
        thread, at, name = event[1], BOOT + float(event[2]), event[3]
        if not (request := REQUEST.match(event[4])):
            stacks.append([])
            slots[int(at * 10)]["sleeps"] += 1
            continue
        sectors = int(request[3])
        kind = kind_of(request[1], sectors)
        key = kind, request[2] if sectors else ""
        if name == "block_bio_queue":
            moved[kind, re.sub(r"[-\d]+$", "", thread)] += sectors
        elif name == "block_rq_issue":
            issued[key] = at
        elif key in issued:
            took = 1e3 * (at - issued.pop(key))
            millis[kind].append(took)
            slot = slots[int(at * 10)]
            slot["slow"] += kind == "read" and took > SLOW_MILLIS
            slot[kind + " KiB"] += sectors // 2
            slot[kind + " ms"] = max(slot[kind + " ms"], round(took))
    for kind, times in millis.items():
        times.sort()
        ranks = (times[int(share * (len(times) - 1))] for share in (0.5, 0.9, 0.99, 0.999, 1))
        print(kind, len(times), "p50, p90, p99, p99.9, most:", *(f"{ms:.1f}" for ms in ranks))
    print("MiB:", *(f"{kind} by {who} {n >> 11};" for (kind, who), n in moved.most_common(14)))
    for tenth in sorted(sorted(slots, key=lambda tenth: -slots[tenth]["slow"])[:16]):
        figures = dict(sorted((+slots[tenth]).items()))
        print(f"{tenth // 600 % 60}:{tenth % 600 / 10:04.1f}", figures)
    for stack, count in Counter(" ".join(stack[2:14]) for stack in stacks).most_common(6):
        print(count, stack)


main()
