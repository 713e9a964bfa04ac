"""Restore points: how they are written, and how they are pruned beside a restore.

There is one shard, whose positions stand for instants. The registry's rulings are shipped like its
log, and are left out. A deposed leader's point is a put that takes effect late.
"""

from collections.abc import Iterator
from typing import ClassVar, NamedTuple

from explore import Model

ENTRIES = 2
POINTS = 3

Log = tuple[int, ...]


class Point(NamedTuple):
    before: "Point | None" = None
    losses: int = 0
    start: int = 0  # of its unbroken log
    end: int = 0
    base: Log | None = ()
    stretch: Log = ()  # the entries up to end

    def rows(self) -> Log:
        """What a restore to its end gives."""
        named: dict[int, int] = {}
        point: Point | None = self
        while point is not None:
            named = dict(enumerate(point.stretch, point.end - len(point.stretch))) | named
            point = point.before
        named |= dict(enumerate(self.base or ()))
        return tuple(named.get(position, -1) for position in range(self.end))


class Reply(NamedTuple):
    to: Point
    kind: str
    end: int
    rows: Log = ()


FIRST = Point()


class Recording(NamedTuple):
    log: Log = ()
    accepted: int = 0
    trimmed: int = 0
    losses: int = 0
    epoch: int = 0
    points: frozenset[Point] = frozenset({FIRST})
    uploaded: frozenset[Log] = frozenset({()})
    last: Point | None = FIRST
    reply: Reply | None = None
    late: Point | None = None
    puts: int = 0


class Points(Model[Recording]):
    rules: ClassVar = {
        "accepted": "only entries that a cut has accepted are shipped",
        "uploaded": "a node answers only once its upload has succeeded",
        "sent": "an answer counts only for the track that was sent",
        "restart": "a log that starts anew has no base",
        "base": "and takes none from before that start",
        "reread": "after a put of unknown outcome, the writer goes on from a point in the archive",
        "recovery": "no track goes on across a recovery of the registry",
    }

    def starts(self) -> list[Recording]:
        return [Recording()]

    def steps(self, s: Recording) -> Iterator[tuple[str, Recording]]:
        yield from self.steps_of_the_shard(s)
        if s.late:
            yield "a late put takes effect", s._replace(points=s.points | {s.late}, late=None)
        if s.last is None:
            for point in s.points:
                yield f"a leader goes on from {point}", s._replace(last=point)
        elif s.puts < POINTS:
            for reply in self.answers(s, s.last):
                stored = s.uploaded if self.broken == "uploaded" else s.uploaded | {reply.rows}
                yield from self.put(s._replace(uploaded=stored), s.last, reply)
                if s.puts == 0 and not s.reply:
                    yield f"{reply} is delayed", s._replace(uploaded=stored, reply=reply)
            if s.reply and (s.reply.to == s.last or self.broken == "sent"):
                yield from self.put(s._replace(reply=None), s.last, s.reply)

    def steps_of_the_shard(self, s: Recording) -> Iterator[tuple[str, Recording]]:
        if len(s.log) == s.accepted < ENTRIES:
            yield "a write is logged", s._replace(log=(*s.log, s.epoch))
        if len(s.log) > s.accepted:
            yield "a cut accepts it", s._replace(accepted=len(s.log))
        yield "the log is trimmed", s._replace(trimmed=s.accepted)
        if s.epoch == 0 and len(s.log) > s.accepted:
            yield "a new epoch drops it", s._replace(log=s.log[:-1], epoch=1)
        elif s.epoch == 0 and s.accepted > s.trimmed:
            lost = s._replace(log=s.log[:-1], accepted=s.accepted - 1, epoch=1, losses=1)
            yield "the registry loses a cut, and its leader", lost._replace(last=None, reply=None)

    def answers(self, s: Recording, to: Point) -> Iterator[Reply]:
        if to.end < s.trimmed or (to.losses != s.losses and self.broken != "recovery"):
            yield Reply(to, "restart", s.accepted)
            return
        end = len(s.log) if self.broken == "accepted" else s.accepted
        if end > to.end:
            yield Reply(to, "stretch", end, s.log[to.end : end])
        for taken in range(0 if self.broken == "base" else to.start, s.accepted + 1):
            if to.base is None or taken > len(to.base):
                yield Reply(to, "base", to.end, s.log[:taken])

    def put(self, s: Recording, last: Point, reply: Reply) -> Iterator[tuple[str, Recording]]:
        point = last._replace(before=last, losses=s.losses, stretch=())
        if reply.kind == "restart":
            base = last.base if self.broken == "restart" else None
            point = point._replace(start=reply.end, end=reply.end, base=base)
        elif reply.kind == "base":
            point = point._replace(base=reply.rows)
        else:
            point = point._replace(end=reply.end, stretch=reply.rows)
        s = s._replace(puts=s.puts + 1)
        yield f"a point names {reply[1:]}", s._replace(points=s.points | {point}, last=point)
        believed = point if self.broken == "reread" else None
        yield f"the put for {reply[1:]} times out", s._replace(late=point, last=believed)

    def fault(self, s: Recording) -> str:
        for point in s.points:
            if point.before and point.before not in s.points:
                return "a point follows one that the archive lacks"
            if not {point.stretch, point.base or ()} <= s.uploaded:
                return "a point names an object that the archive lacks"
            restorable = point.base is not None and point.losses == s.losses
            if restorable and point.rows() != s.log[: min(point.end, s.accepted)]:
                return "a restore would give rows that were not accepted, or lack some that were"
        return ""

    def succeeded(self, s: Recording) -> bool:
        return any(point.losses and point.start and point.base is not None for point in s.points)


class Pruning(NamedTuple):
    newest: int = 0
    now: int = 0
    kept: frozenset[int] = frozenset({0})
    floor: int = 0
    hold: int | None = None
    pruners: tuple[tuple[int, int], ...] = ((0, 0), (0, 0))  # each one's step and cutoff
    restore: tuple[int, int] = (0, 0)  # its step and instant


class Holds(Model[Pruning]):
    rules: ClassVar = {
        "floor": "a pruner writes its floor before it reads the holds",
        "hold": "a restore writes its hold before it reads the floor",
        "newest": "the floor never passes the newest instant, however old that is",
    }
    RESTORING = 3

    def starts(self) -> list[Pruning]:
        return [Pruning()]

    def steps(self, s: Pruning) -> Iterator[tuple[str, Pruning]]:
        if s.now < POINTS:
            yield "a window passes", s._replace(now=s.now + 1)
        yield "a point is written", s._replace(newest=s.now, kept=s.kept | {s.now})
        for own, other in (s.pruners, s.pruners[::-1]):
            what, after, cutoff = self.prune(s, *own)
            yield f"a pruner {what}", after._replace(pruners=(((own[0] + 1) % 4, cutoff), other))
        step, instant = s.restore
        holds_at = 2 if self.broken == "hold" else 1
        if step == 0:
            for found in s.kept:
                yield f"a restore finds {found}", s._replace(restore=(1, found))
        elif step == holds_at:
            yield "it writes its hold", s._replace(hold=instant, restore=(step + 1, instant))
        elif step < self.RESTORING and s.floor <= instant:
            yield "it reads the floor", s._replace(restore=(step + 1, instant))

    def prune(self, s: Pruning, step: int, cutoff: int) -> tuple[str, Pruning, int]:
        if step == 0:
            return "chooses a floor", s, s.now - 1 if self.broken == "newest" else min(s.now - 1, s.newest)
        if step == 3:
            return "deletes", s._replace(kept=frozenset(each for each in s.kept if each >= cutoff)), 0
        if (step == 1) != (self.broken == "floor"):
            return "writes it", s._replace(floor=max(s.floor, cutoff)), cutoff
        return "reads the holds", s, cutoff if s.hold is None else min(cutoff, s.hold)

    def fault(self, s: Pruning) -> str:
        if s.restore[0] == self.RESTORING and s.restore[1] not in s.kept:
            return "a restore has lost what it needs"
        return "" if s.newest in s.kept else "the newest instant is gone"

    def succeeded(self, s: Pruning) -> bool:
        return s.restore[0] == self.RESTORING and 0 not in s.kept and s.floor > s.restore[1]
