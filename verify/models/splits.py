"""A shard splits while it takes writes, and any one disk is lost.

As in `moves`, a log is just its length. The children are alike, so one stands for both. Entry 2's
verdict depends on a row of the sibling's in entry 1.
"""

from collections.abc import Iterator
from typing import ClassVar, NamedTuple

from explore import Model, put

NODES, MAX_WRITES = range(3), 3


class State(NamedTuple):
    cut: int = 0  # the parent's
    end: int | None = None  # that cut when the parent closed
    child_cut: int = 0
    parent: tuple[int, ...] = (0, 0, 0)  # each node's disk
    child: tuple[int, ...] = (0, 0, 0)
    trimmed: tuple[bool, ...] = (False, False, False)  # whether the child has dropped its sibling's rows
    report: int = 0  # the parent's durable position, deliverable at any time
    started: frozenset[int] = frozenset()  # nodes that have said that their child holds the end
    retired: bool = False
    disk_lost: bool = False
    misjudged: bool = False


class Splits(Model[State]):
    rules: ClassVar = {
        "close": "the entry that starts the children ends the parent's epoch",
        "stop": "a closed parent answers for no later time",
        "retire": "its copies stay until a majority of the child holds its last cut",
        "trim": "a child keeps its sibling's rows until it has all the entries that they share",
    }

    def starts(self) -> list[State]:
        return [State()]

    def steps(self, s: State) -> Iterator[tuple[str, State]]:
        yield from self.registry_steps(s)
        for n in NODES:
            if s.parent[n] < (MAX_WRITES - 1 if s.end is None else max(s.parent)):
                yield f"{n} logs for the parent", s._replace(parent=put(s.parent, n, s.parent[n] + 1))
            if not s.disk_lost:
                yield (
                    f"{n} loses its disk",
                    self.replace(s, n, 0)._replace(parent=put(s.parent, n, 0), disk_lost=True),
                )
            yield from self.child_steps(s, n)
        if s.end is None:
            yield "the parent reports", s._replace(report=sorted(s.parent)[1])

    def child_steps(self, s: State, n: int) -> Iterator[tuple[str, State]]:
        held, shared = s.child[n], s.cut if s.end is None else s.end
        whole = s.end is not None and held >= s.end
        inherited = min(s.parent[n], shared)
        if held < inherited:
            yield f"{n} forks the parent's store", self.replace(s, n, inherited)
        if held < max(inherited, *s.child) or (whole and s.child_cut <= held < MAX_WRITES):
            misjudged = held == 1 and shared > 1 and s.trimmed[n]
            yield (
                f"{n} applies to the child",
                s._replace(child=put(s.child, n, held + 1), misjudged=misjudged),
            )
        if held and (whole or self.broken == "trim"):
            yield f"{n} trims", s._replace(trimmed=put(s.trimmed, n, True))
        if whole:
            yield f"{n} holds the end", s._replace(started=s.started | {n})

    def replace(self, s: State, n: int, held: int) -> State:
        return s._replace(child=put(s.child, n, held), trimmed=put(s.trimmed, n, False))

    def registry_steps(self, s: State) -> Iterator[tuple[str, State]]:
        if s.report > s.cut and (s.end is None or self.broken == "close"):
            yield f"a cut accepts the parent's {s.report}", s._replace(cut=s.report)
        if s.end is None:
            # The registry can't know whether the children are ready, so safety must not need it.
            dropped = tuple(min(held, s.cut) for held in s.parent)
            yield "the parent closes", s._replace(end=s.cut, child_cut=s.cut, parent=dropped)
            return
        if (durable := sorted(s.child)[1]) > s.child_cut:
            yield f"a cut accepts the child's {durable}", s._replace(child_cut=durable)
        if len(s.started) >= (1 if self.broken == "retire" else 2):
            yield "the parent retires", s._replace(retired=True, parent=(0, 0, 0))

    def fault(self, s: State) -> str:
        if s.end is not None and s.cut > s.end:
            return "the parent accepted a write that no child has"
        if max(*s.parent, *s.child) < max(s.cut, s.child_cut):
            return "one lost disk took an accepted write with it"
        looks_current = not s.retired and (s.end is None or self.broken == "stop")
        if looks_current and s.cut < s.child_cut:
            return "the parent answers for the present without its child's writes"
        return "a child gave an entry another verdict than its parent" if s.misjudged else ""

    def succeeded(self, s: State) -> bool:
        return s.retired and s.end == MAX_WRITES - 1 and s.child_cut == MAX_WRITES and all(s.trimmed)
