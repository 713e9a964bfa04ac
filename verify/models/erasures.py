"""How an erasure meets a copy that lags, a purge, a long read, and an old event that is sent again.

The log's entries have the instants 1, 2 and 3. Each is the entity's one old event, or its erasure.
"""

from collections.abc import Iterator
from typing import ClassVar, NamedTuple

from explore import Model

ENTRIES = 3


class State(NamedTuple):
    logged: int = 0
    erased_at: int = 0
    heard: int = 0  # the instant of the node's catalog
    applied: int = 0
    rows: frozenset[int] = frozenset()  # by their acceptance times
    purged: bool = False
    reading: int = 0  # the instant of a read that has passed its first check
    answered: tuple[int, bool] | None = None  # an instant, and whether the event counted


class Erasures(Model[State]):
    rules: ClassVar = {
        "again": "a read looks at the node's erasures again once it has its rows",
        "hide": "reads leave out erased rows that no purge has dropped yet",
        "drop": "a copy drops an old event that arrives after the erasure",
        "applied": "a copy purges only once it has applied everything up to the erasure",
    }

    def starts(self) -> list[State]:
        return [State()]

    def steps(self, s: State) -> Iterator[tuple[str, State]]:
        known = s.erased_at if s.erased_at <= s.heard else 0
        if s.logged < ENTRIES:
            yield "the event is sent", s._replace(logged=s.logged + 1)
            if not s.erased_at:
                yield "the entity is erased", s._replace(logged=s.logged + 1, erased_at=s.logged + 1)
        if s.heard < s.logged:
            yield "the node hears of an entry", s._replace(heard=s.heard + 1)
        if (at := s.applied + 1) <= s.heard:
            dropped = at == known or (0 < known < at and self.broken != "drop")
            yield f"the copy applies {at}", s._replace(applied=at, rows=s.rows if dropped else s.rows | {at})
        if known and not s.purged and (s.applied >= known or self.broken == "applied"):
            yield "the copy purges", s._replace(rows=frozenset(), purged=True)
        for as_of in range(max(1, known), s.applied + 1):
            yield f"a read as of {as_of} begins", s._replace(reading=as_of)
        if s.reading and (s.reading >= known or self.broken == "again"):
            hidden = 0 < known <= s.reading and self.broken != "hide"
            counts = not hidden and any(row <= s.reading for row in s.rows)
            yield "the read answers", s._replace(reading=0, answered=(s.reading, counts))

    def fault(self, s: State) -> str:
        if s.purged and s.rows:
            return "a purged copy holds the entity's row"
        if s.answered:
            as_of, counted = s.answered
            if counted == (0 < s.erased_at <= as_of):
                return "an erased event counts" if counted else "a read of the past has another value"
        return ""

    def succeeded(self, s: State) -> bool:
        return s.purged and s.erased_at > 1 and s.answered == (ENTRIES, False)
