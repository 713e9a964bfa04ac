"""Switches running nodes between scheduling policies by turns, and prints how long their loops queue.

Usage, as root: policies.py SECONDS PID...
"""

import ctypes
import struct
import sys
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

SCHED_SETATTR = 314  # on x86-64
NORMAL, IDLE = 0, 5
POLICIES = ["as it is", "short slices", "idle"]
TURN_SECONDS = 1
STEP_SECONDS = 0.01


def threads() -> list[tuple[Path, str, int]]:
    found = []
    for pid in sys.argv[2:]:
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
                found.append((task, name, int(rest.split()[16])))
    return found


def switch(policy: str) -> None:
    for task, name, nice in threads():
        kind = IDLE if policy == "idle" and nice > 0 else NORMAL
        slice_ns = 500_000 if policy == "short slices" and name.startswith("http") else 0
        attributes = struct.pack("IIQiIQQQ", 48, kind, 0, nice, 0, slice_ns, 0, 0)
        ctypes.CDLL(None).syscall(SCHED_SETATTR, int(task.name), attributes, 0)


def main() -> None:
    waits: dict[str, list[float]] = defaultdict(list)
    for turn in range(int(sys.argv[1]) // TURN_SECONDS):
        policy = POLICIES[turn % len(POLICIES)]
        switch(policy)
        loops = [task / "schedstat" for task, name, _ in threads() if name.startswith("http")]
        last: dict[Path, int] = {}
        end = time.monotonic() + TURN_SECONDS
        while time.monotonic() < end:
            for loop in loops:
                waited = int(loop.read_text().split()[1])
                if waited > last.get(loop, waited):
                    waits[policy].append((waited - last[loop]) / 1e6)
                last[loop] = waited
            time.sleep(STEP_SECONDS)
    switch(POLICIES[0])
    for policy, millis in waits.items():
        millis.sort()
        p99 = millis[len(millis) * 99 // 100]
        print(f"{policy}: {sum(millis):.0f} ms in all, and in 10 ms a p99 of {p99:.2f}")


main()
