"""Prints each moment at which the disk was slow or a node's loop slept in the kernel, until killed.

Usage, as root: stalls.py DIR, where DIR is the benchmark's. Times are UTC, as in its list of stalls.
"""

import os
import sys
import time
from contextlib import suppress
from datetime import datetime, timezone
from pathlib import Path

STEP_SECONDS = 0.05
SLOW_READ_MILLIS = 5


def loops() -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if sys.argv[1] + "/cluster" in (process / "cmdline").read_text(errors="replace"):
                names = process.glob("task/*/comm")
                found += [name.parent for name in names if name.read_text().startswith("http")]
    return found


def main() -> None:
    device = Path(sys.argv[1]).stat().st_dev
    stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    last = list(map(int, stat.read_text().split()))
    while True:
        tasks = loops()
        for _ in range(100):
            time.sleep(STEP_SECONDS)
            now = list(map(int, stat.read_text().split()))
            step = [new - old for new, old in zip(now, last, strict=True)]
            last = now
            asleep = []
            for task in tasks:
                with suppress(OSError):
                    if ") D " in (task / "stat").read_text():
                        asleep.append((task / "wchan").read_text())
            millis = step[3] / max(1, step[0])
            if millis > SLOW_READ_MILLIS or asleep or (step[0] == 0 and now[8] > 16):
                print(
                    f"{datetime.now(timezone.utc):%T.%f}"[:-3],
                    f"reads {step[0]} of {millis:.0f} ms, in flight {now[8]},",
                    f"MiB written {step[6] >> 11}, discarded {step[13] >> 11},",
                    f"flush ms {step[16]}",
                    *asleep,
                    flush=True,
                )


main()
