"""How a partition's readers stop writing to a shard outside its range, and start again.

Shard 0 is the partition's home. A record is for it, or is a stray for shard 1. Any reader may
believe that the ranges are trusted, or that they are not, at any time.
"""

from collections.abc import Iterator
from itertools import product
from typing import ClassVar, NamedTuple

from explore import Model, put

RECORDS = 3
HOME, OTHER = 0, 1


class Lane(NamedTuple):
    offset: int = 0
    cleared: bool = False


class Write(NamedTuple):
    shard: int
    start: int
    lane: Lane
    rows: tuple[int, ...] = ()


class State(NamedTuple):
    shards: tuple[int, ...]  # of each record
    lanes: tuple[Lane, ...] = (Lane(), Lane())
    sent: frozenset[Write] = frozenset()
    stored: tuple[int, ...] = ()
    skipped: bool = False


class Ranges(Model[State]):
    rules: ClassVar = {
        "stray": "a reader that clears lanes passes no stray",
        "level": "a lane is first cleared by a cursor that began at every shard's offset",
        "resume": "a reader of only the homes carries on from a cleared or unread lane",
        "skip": "another shard skips only to a cleared lane",
    }

    def starts(self) -> list[State]:
        return [State(shards) for shards in product((HOME, OTHER), repeat=RECORDS)]

    def steps(self, s: State) -> Iterator[tuple[str, State]]:
        if len(s.sent) < 3:
            for name, write in self.writes(s):
                yield f"{name} sends {write}", s._replace(sent=s.sent | {write})
        for write in sorted(s.sent):
            rest = s._replace(sent=s.sent - {write})
            yield f"{write} is lost", rest
            if write.start == s.lanes[write.shard].offset:
                yield f"{write} is stored", self.store(rest, write)

    def writes(self, s: State) -> Iterator[tuple[str, Write]]:
        home, other = s.lanes
        for end in range(RECORDS + 1):
            for shard, lane in enumerate(s.lanes):
                if lane.offset < end:
                    yield "ALL", self.read(s, shard, Lane(end))
            first = home.offset if self.broken == "level" else min(home.offset, other.offset)
            if end >= max(home.offset, other.offset) and self.passes(s, first, end):
                yield "CLEARING", self.read(s, HOME, Lane(end, True))
            resumes = home.cleared or home.offset == 0 or self.broken == "resume"
            if resumes and home.offset < end and self.passes(s, home.offset, end):
                yield "HOMES", self.read(s, HOME, Lane(end, True))
        if (home.cleared or self.broken == "skip") and other.offset < home.offset:
            yield "a widening", Write(OTHER, other.offset, home)

    def passes(self, s: State, start: int, end: int) -> bool:
        return self.broken == "stray" or OTHER not in s.shards[start:end]

    def read(self, s: State, shard: int, to: Lane) -> Write:
        start = s.lanes[shard].offset
        rows = tuple(at for at in range(start, to.offset) if s.shards[at] == shard)
        return Write(shard, start, to, rows)

    def store(self, s: State, write: Write) -> State:
        return s._replace(
            lanes=put(s.lanes, write.shard, write.lane),
            stored=tuple(sorted(s.stored + write.rows)),
            skipped=s.skipped or (write.shard == OTHER and write.lane.cleared),
        )

    def fault(self, s: State) -> str:
        passed = tuple(at for at, shard in enumerate(s.shards) if at < s.lanes[shard].offset)
        if s.stored != passed:
            return "a lane has passed a record that is not stored exactly once"
        return ""

    def succeeded(self, s: State) -> bool:
        return s.skipped and OTHER in s.shards and len(s.stored) == RECORDS
