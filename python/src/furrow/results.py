"""What calls return. Times are aware datetimes in UTC."""

from dataclasses import dataclass, field, fields
from datetime import datetime
from typing import Any, Literal, TypeVar

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

Json = dict[str, Any]
Result = TypeVar("Result")

_NULLABLE = {pa.int64(): pd.Int64Dtype(), pa.uint64(): pd.UInt64Dtype()}
_TIMES = {"as_of", "accepted_at", "event_time", "snapshot", "opened_at", "start", "end"}


@dataclass(frozen=True)
class Score:
    """A model's answer. `as_of` replays it; `score` is None for an external model."""

    model: str
    version: int
    as_of: datetime
    lag_ms: int
    decision_id: str
    score: float | None = None
    degraded: bool = False
    features: Json | None = None
    unknown_entity: bool = False
    """No table had a row of the entity, or of one in `entities`, so a key may be a mistake."""
    reasons: list[Json] | None = None
    """A `code` and a `weight` for each adverse reason, largest first, if they were asked for."""


@dataclass(frozen=True)
class Value:
    """It is `degraded` if it may lack rows, or if the read's `lag_ms` is over 5 s."""

    feature: str
    status: Literal["present", "missing", "expired", "not_available"]
    value: Any = None
    event_time: datetime | None = None
    accepted_at: datetime | None = None
    degraded: bool = False
    lag_ms: int | None = field(default=None, compare=False)


@dataclass(frozen=True)
class Erasure:
    """It is `purged` once no file holds the entity's rows. The key is not kept."""

    accepted_at: datetime
    entity_type: str
    state: Literal["erased", "purged"]
    author: str | None = None
    reason: str | None = None
    waiting_for: str | None = None


@dataclass(frozen=True)
class Gap:
    """Event times for which a stream lacks rows. It has no `end` while its cause lasts."""

    id: int
    target: str
    status: Literal["open", "accepted", "filled", "closed"]
    cause: str
    detail: str
    opened_at: datetime
    start: datetime | None = None
    end: datetime | None = None
    way_on: str | None = None


@dataclass(frozen=True)
class LoadReport:
    """How a load differs from what was there. A dry run has no `accepted_at`."""

    id: int
    added: int
    changed: int
    removed: int
    unchanged: int
    accepted_at: datetime | None = None


@dataclass(frozen=True)
class Move:
    """A promotion, a rollback, or a withdrawal, whose version is 0. A dry run has no `accepted_at`.

    `warnings` has a promoted version's earlier failures, and what the version would refuse.
    """

    version: int
    previous: int | None = None
    accepted_at: datetime | None = None
    warnings: list[str] = field(default_factory=list)
    share: float | None = None


@dataclass(frozen=True)
class GateRun:
    """What the cluster measured. `objections` is what still stands in the way of promotion."""

    passed: bool
    results: list[Json]
    objections: list[str]


@dataclass(frozen=True)
class _Rows:
    table: pa.Table

    def to_pandas(self) -> pd.DataFrame:
        """Integers beside a null become floats, or pandas' nullable integers if a float would round one."""
        frame: pd.DataFrame = self.table.to_pandas()
        for place, column in enumerate(self.table.columns):
            if column.null_count and _is_beyond_floats(column):
                frame.isetitem(place, column.to_pandas(types_mapper=_NULLABLE.get).array)
        return frame


@dataclass(frozen=True)
class TrainingSet(_Rows):
    """The labels, in order, with each feature, and marks from `_simulated` to `_unknown_entity`."""

    features: list[str]
    snapshot: datetime


@dataclass(frozen=True)
class Readings(_Rows):
    """The keys, in order, with each feature, `_stale`, `_degraded`, `_gone` and `_unknown_entity`."""

    event_time: datetime
    as_of: datetime


@dataclass(frozen=True)
class ScoreSet(_Rows):
    """The keys, in order, with `score`, `_stale`, `_degraded`, `_unknown_entity` and `_refusal`."""

    version: int
    event_time: datetime
    as_of: datetime


def _is_beyond_floats(column: pa.ChunkedArray) -> bool:
    return column.type in _NULLABLE and any(
        abs(end or 0) >= 2**53 for end in pc.min_max(column).as_py().values()
    )


def parse(kind: type[Result], answer: Json) -> Result:
    """Builds a result from an answer, leaving out the fields that this version does not know."""
    names = {known.name for known in fields(kind)}  # type: ignore[arg-type]
    return kind(
        **{
            name: datetime.fromisoformat(value) if name in _TIMES else value
            for name, value in answer.items()
            if name in names and value is not None and not (name in _TIMES and value == "-infinity")
        }
    )
