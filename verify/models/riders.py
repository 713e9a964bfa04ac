"""How two topics' watermarks share a write to a shard, beside writes that have their rows.

Each topic has one partition. A watermark of n says that its first n records are stored.
"""

from collections.abc import Iterator
from typing import ClassVar, NamedTuple

from explore import Model, put

RECORDS = 2


class Mark(NamedTuple):
    topic: int
    start: int
    end: int  # the write has the rows from start to here, and this is its watermark


Write = tuple[Mark, ...]


class State(NamedTuple):
    read: tuple[int, ...] = (0, 0)
    waiting: Write = ()
    sent: frozenset[Write] = frozenset()
    offsets: tuple[int, ...] = (0, 0)
    rows: tuple[int, ...] = (0, 0)
    told: tuple[int, ...] = (0, 0)  # the greatest watermark that its reader heard was stored
    shared: bool = False


class Riders(Model[State]):
    rules: ClassVar = {
        "each": "every mark of a write must follow its lane, not only the first",
        "alone": "the marks of a write that is turned down get their receipts one by one",
    }

    def starts(self) -> list[State]:
        return [State()]

    def steps(self, s: State) -> Iterator[tuple[str, State]]:
        if len(s.sent) < RECORDS:
            yield from self.reader_steps(s)
        for write in sorted(s.sent):
            rest = s._replace(sent=s.sent - {write})
            yield f"{write} is lost", rest
            yield f"{write} arrives", self.arrive(rest, write)

    def reader_steps(self, s: State) -> Iterator[tuple[str, State]]:
        for topic, at in enumerate(s.read):
            if at < RECORDS:
                sent = s.sent | {(Mark(topic, at, at + 1),)}
                yield f"{topic} has a row", s._replace(read=put(s.read, topic, at + 1), sent=sent)
            if all(mark.topic != topic for mark in s.waiting):
                yield f"{topic} is silent", s._replace(waiting=(*s.waiting, Mark(topic, at, at)))
            yield f"{topic} reopens", s._replace(read=put(s.read, topic, s.offsets[topic]))
        if s.waiting:
            yield "the beat comes", s._replace(waiting=(), sent=s.sent | {s.waiting})

    def arrive(self, s: State, write: Write) -> State:
        checked = write[:1] if self.broken == "each" else write
        follows = [mark.start == s.offsets[mark.topic] for mark in checked]
        for topic, start, end in write:
            if all(follows):
                rows = put(s.rows, topic, s.rows[topic] + end - start)
                s = s._replace(offsets=put(s.offsets, topic, end), rows=rows)
            if all(follows) or (any(follows) and self.broken == "alone"):
                s = s._replace(told=put(s.told, topic, max(end, s.told[topic])))
        if all(follows) or len(write) == 1 or self.broken == "alone":
            return s._replace(shared=s.shared or len(write) > 1)
        return s._replace(sent=s.sent | {(mark,) for mark in write})

    def fault(self, s: State) -> str:
        if s.rows != s.offsets:
            return "a lane has passed a record that is not stored exactly once"
        if any(told > stored for told, stored in zip(s.told, s.rows, strict=True)):
            return "a reader is told that a watermark is stored, and it is not"
        return ""

    def succeeded(self, s: State) -> bool:
        return s.shared and s.told == (RECORDS, RECORDS)
