"""Remembers the streams that can be read only once. A second call would get the rest, and no error."""

import weakref
from collections.abc import Iterator
from typing import Any

from furrow.errors import FurrowError

_RELATION = "DuckDBPyRelation"

# By these names Arrow, Polars and their like know what starts anew for each reader.
_TABLES = {"ChunkedArray", "DataFrame", "LazyFrame", "RecordBatch", "Table"}

_opened: dict[int, object] = {}


def may_be_one_shot(rows: Any) -> bool:
    kinds = {kind.__name__ for kind in type(rows).__mro__}
    if _RELATION in kinds:
        # Neither its plan nor its count tells a table of Arrow from a reader.
        return "ARROW_SCAN" in rows.explain()
    return isinstance(rows, Iterator) or kinds.isdisjoint(_TABLES)


def from_its_start(rows: Any) -> object:
    """The stream with all its rows. Refuses a one-shot stream that an earlier call has opened."""
    is_relation = type(rows).__name__ == _RELATION
    if may_be_one_shot(rows) and _was_opened(rows):
        raise FurrowError(
            "bad_input",
            f"an earlier call has read from this {type(rows).__name__}, so it may lack rows; open it anew"
            + (", and each reader that it queries" if is_relation else ""),
        )
    # A relation that has been fetched from would go on from there. A copy would rename namesakes.
    if is_relation and len({name.lower() for name in rows.columns}) == len(rows.columns):
        return rows.filter("true")
    return rows


def _was_opened(rows: object) -> bool:
    """Notes that it now is."""
    key, claim = id(rows), list[object]()
    if _opened.setdefault(key, claim) is not claim:
        return True
    try:
        weakref.finalize(rows, _opened.pop, key)
    except TypeError:
        claim.append(rows)  # Kept for good, so that no other object gets its id.
    return False
