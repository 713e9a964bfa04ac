"""Compares rules for racing in a simulation of one client, free of this machine's noise.

The nodes are those of Stalls.java. Races add no load here, so only their share shows their cost.
"""

import bisect
import heapq
import math
import random
from collections.abc import Callable
from dataclasses import dataclass

SECONDS = 600
RATE = 170


@dataclass(frozen=True)
class Rule:
    name: str
    times_median: float = 1.5
    least: float = 4
    stretches: bool = True
    refunds: str = "prompt"
    third: float = 1


def stalling(percent: float, rng: random.Random) -> Callable[[float], float]:
    starts, ends, at = [-1.0], [-1.0], 0.0
    while percent and at < SECONDS * 1000:
        starts.append(at + rng.expovariate(1) * 45 / math.log(10) * (100 / percent - 1))
        at = starts[-1] + 5 * 10 ** rng.random()
        ends.append(at)
    return lambda time: max(time, ends[bisect.bisect(starts, time) - 1])


def run(rule: Rule, median: float, loop: float, node: float, link: float) -> str:
    rng = random.Random(1)
    own = stalling(link, rng)
    nodes = [stalling(node, rng) for _ in range(3)]
    loops = [[stalling(loop, rng) for _ in range(3)] for _ in range(3)]
    events: list[tuple[float, int, str, dict, tuple]] = []
    order = iter(range(10**9))
    spare, drifted, patience, races = 20.0, 0.0, rule.least, 0
    heard, avoided, times = [0.0] * 3, [False] * 3, []

    def plan(at: float, what: str, call: dict, *rest: object) -> None:
        heapq.heappush(events, (at, next(order), what, call, rest))

    def ask(call: dict, now: float, is_race: bool) -> None:
        left = call["untried"]
        to = next((n for n in left if not avoided[n]), left[0])
        left.remove(to)
        call["last"] = to, now
        usual = median * (0.6 + 0.4 * math.exp(0.8 * rng.gauss(0, 1)))
        plan(own(rng.choice(loops[to])(nodes[to](own(now))) + usual), "answer", call, to, now, is_race)

    at = 0.0
    while at < SECONDS * 1000:
        at += rng.expovariate(RATE / 1000)
        plan(at, "begin", {"began": at, "untried": rng.sample(range(3), 3), "pause": rule.least})
    while events:
        now, _, what, call, rest = heapq.heappop(events)
        spare, drifted = 20 + (spare - 20) * math.exp((drifted - now) / 10_000), now
        if what == "begin":
            spare += 0.05
            ask(call, now, False)
            plan(now + patience + 0.5, "look", call)
        elif what == "answer":
            to, asked, is_race = rest
            heard[to], avoided[to] = now, False
            step = 1 / 64 if (now - asked) * rule.times_median > patience else -1 / 64
            patience = max(rule.least, patience * (1 + step))
            pays = rule.refunds == "prompt" or (rule.refunds == "won" and "done" not in call)
            spare += 0.75 * (is_race and pays and now - asked < 2 * rule.least)
            if "done" not in call:
                call["done"] = True
                times.append(now - call["began"])
        elif "done" not in call and call["untried"]:
            to, asked = call["last"]
            avoided[to] |= heard[to] < asked
            waited = now - asked
            usual = patience * (rule.third if len(call["untried"]) == 1 else 1)
            due = usual / min(1, max(spare, 0.01) / 20) if rule.stretches else 0
            if waited >= due and spare >= 1:
                spare, races, waited, due = spare - 1, races + 1, 0, patience
                ask(call, now, True)
            call["pause"] *= 2
            pause = min(max(due - waited, waited / 16), max(waited, patience))
            plan(now + 0.5 + (pause if rule.stretches else call["pause"]), "look", call)
    times.sort()
    p99, p999 = (times[int(len(times) * q)] for q in (0.99, 0.999))
    return f"{p99:.1f}, {p999:.0f}, {100 * races / len(times):.1f}%"


RULES = [
    Rule("None", 0, 1e6, False, ""),
    Rule("8 ms, first come", 0, 8, False, ""),
    Rule("4 ms, first come", 0, 4, False, ""),
    Rule("Learned, first come", stretches=False, refunds=""),
    Rule("Learned, slowest first", refunds=""),
    Rule("And prompt winners refunded", refunds="won"),
    Rule("And all prompt ones refunded"),
    Rule("The same at twice the median", times_median=2),
    Rule("The same at 2.5 times", times_median=2.5),
    Rule("Twice, and the third copy waits double", times_median=2, third=2),
]
WORLDS = [(1, 1, 0.5, 0), (3.5, 1, 0.5, 0.3), (3.5, 3, 1.5, 0.3), (4.5, 8, 3, 0.3), (3.5, 3, 1.5, 3), (30, 1, 0.5, 0)]

if __name__ == "__main__":
    print("| p99, p99.9, races |", " | ".join(map(str, WORLDS)), "|")
    for each in RULES:
        print("|", each.name, "|", " | ".join(run(each, *world) for world in WORLDS), "|", flush=True)
