"""Python's values and tables as JSON, with no digit lost."""

import json
import math
import uuid
from collections.abc import Iterator
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Any, TypeAlias

import numpy as np
import pandas as pd
import pyarrow as pa
from tqdm.auto import tqdm

from furrow.errors import FurrowError
from furrow.results import Json

Table: TypeAlias = pd.DataFrame | pa.Table

# `json` can't write a number with given digits, so this marks the quotes to take off a text.
_BARE = uuid.uuid4().hex


def dumps(value: object, indent: int | None = None) -> bytes:
    separators = None if indent else (",", ":")
    text = json.dumps(value, default=_spell, allow_nan=False, indent=indent, separators=separators)
    return text.replace(f'"{_BARE}', "").replace(f'{_BARE}"', "").encode()


def loads(content: bytes) -> Json:
    answer: Json = json.loads(content, parse_float=_number)
    return answer


def _number(text: str) -> float | Decimal:
    """A float, unless it would have other digits."""
    nearest = float(text)
    return nearest if Decimal(repr(nearest)) == Decimal(text) else Decimal(text)


def _spell(value: object) -> object:
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, timedelta):
        return f"{value // timedelta(milliseconds=1)}ms"
    if isinstance(value, Decimal):
        if not value.is_finite():
            return str(value)
        # As text, it would be stored in a text field as it is spelt.
        return int(value) if value == int(value) else f"{_BARE}{value:f}{_BARE}"
    if isinstance(value, np.datetime64):
        return _spell(pd.Timestamp(value))  # Its item() may be a count of nanoseconds.
    if isinstance(value, np.timedelta64):
        return _spell(pd.Timedelta(value))
    if isinstance(value, np.float32):
        return float(str(value))
    if isinstance(value, np.generic):
        return value.item()
    raise TypeError(f"Furrow has no type for a {type(value).__name__}")


def without_nan(row: Json) -> Json:
    """NaN, NaT and NA are how NumPy and pandas spell null."""
    return {name: None if _is_nan(value) else value for name, value in row.items()}


def _is_nan(value: object) -> bool:
    if isinstance(value, np.datetime64 | np.timedelta64):
        return bool(np.isnat(value))
    return value is pd.NA or value is pd.NaT or (isinstance(value, float | np.floating) and math.isnan(value))


def to_arrow(table: Table) -> pa.Table:
    if isinstance(table, pd.DataFrame):
        named_index = any(name is not None for name in table.index.names)
        plain = _with_index_last(table) if named_index else table
        for name, column in plain.items():
            _require_one_kind_of_time(name, column)
        # Arrow drops the zone of times that are categories.
        zoned = {
            name: kind.categories.dtype for name, kind in plain.dtypes.items() if _is_zoned_category(kind)
        }
        table = pa.Table.from_pandas(plain.astype(zoned) if zoned else plain, preserve_index=False)
    elif not isinstance(table, pa.Table):
        raise TypeError(f"rows must be a pandas DataFrame or an Arrow Table, not a {type(table).__name__}")
    return table.replace_schema_metadata()


def _with_index_last(frame: pd.DataFrame) -> pd.DataFrame:
    """The index's levels become columns, unless a column has that name."""
    levels = frame.index.to_frame(index=False).rename(columns=str)
    levels = levels.drop(columns=[name for name in levels if name in frame.columns])
    return pd.concat([frame.reset_index(drop=True), levels], axis=1)


def _is_zoned_category(kind: Any) -> bool:
    return isinstance(kind, pd.CategoricalDtype) and isinstance(kind.categories.dtype, pd.DatetimeTZDtype)


def _require_one_kind_of_time(name: object, column: Any) -> None:
    """Arrow reads every value of such a column like the first: in its zone, or as a date."""
    values = column.dtype.categories if isinstance(column.dtype, pd.CategoricalDtype) else column
    if values.dtype == object:
        kinds = {_kind_of_time(value) for value in values.dropna()}
        if len(kinds) > 1:
            raise FurrowError(
                "bad_input",
                f"the column {name} mixes {' and '.join(sorted(kinds))}; convert it to one of them",
            )


def _kind_of_time(value: object) -> str:
    if isinstance(value, datetime):
        return "times without a zone" if value.utcoffset() is None else "times with a zone"
    return "dates" if isinstance(value, date) else "other values"


def nested(table: pa.Table, paths: dict[str, str]) -> pa.Table:
    """Moves each column that has a path there, unless the table is nested already."""
    starts = {path.partition(".")[0] for path in paths.values()} & set(table.column_names)
    if not paths or any(start not in paths or pa.types.is_struct(table[start].type) for start in starts):
        return table
    record: dict[str, Any] = {}
    for name in table.column_names:
        *outer, last = paths[name].split(".") if name in paths else [name]
        place = record
        for step in outer:
            place = place.setdefault(step, {})
        place[last] = _by_shortest_digits(table[name]).combine_chunks()
    return pa.table({name: _as_struct(member) for name, member in record.items()})


def _as_struct(member: Any) -> pa.Array:
    if not isinstance(member, dict):
        return member
    return pa.StructArray.from_arrays([_as_struct(inner) for inner in member.values()], list(member))


def records(table: pa.Table) -> list[Json]:
    columns = [_by_shortest_digits(column) for column in table.columns]
    return [without_nan(row) for row in pa.table(columns, table.column_names).to_pylist()]


def _by_shortest_digits(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """A 32-bit 0.1 is 0.1, as it is in a file or a topic, and not 0.10000000149."""
    kind = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    return column.cast(kind).cast(pa.string()).cast(pa.float64()) if kind == pa.float32() else column


def require_columns(table: pa.Table, names: list[str]) -> pa.Table:
    if absent := [name for name in names if name not in table.column_names]:
        raise ValueError(f"the table has no column {', '.join(absent)}")
    return table.select(names)


def pieces(table: pa.Table, rows: int, label: str) -> Iterator[tuple[int, list[dict[str, Any]]]]:
    """Yields each piece with its first row's position, under a progress bar on a terminal."""
    with tqdm(total=table.num_rows, desc=label, unit=" rows", disable=None, leave=False) as bar:
        for start in range(0, table.num_rows, rows):
            piece = records(table.slice(start, rows))
            yield start, piece
            bar.update(len(piece))
