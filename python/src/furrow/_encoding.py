"""Python's values and tables as JSON, with no digit lost."""

import json
import math
import uuid
from collections.abc import Iterable, Iterator
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Any, Protocol, TypeAlias

import numpy as np
import pandas as pd
import pyarrow as pa
from tqdm.auto import tqdm

from furrow._once import from_its_start
from furrow._plain import decoded, plain, value_type
from furrow.errors import FurrowError
from furrow.results import Json


class ArrowStream(Protocol):
    """What Polars, DuckDB, Delta and most warehouses' drivers give."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


Table: TypeAlias = pd.DataFrame | pa.Table | ArrowStream
Column: TypeAlias = pd.Series | pa.ChunkedArray

# `json` can't write a number with given digits, so this marks the quotes to take off a text.
_BARE = uuid.uuid4().hex

_END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"

# Half of what a node takes, which leaves room for the rest of a request.
BYTES_PER_PIECE = 8 << 20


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
    if isinstance(value, uuid.UUID):
        return str(value)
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
    return {
        name: without_nan(value) if isinstance(value, dict) else None if is_null(value) else value
        for name, value in row.items()
    }


def is_null(value: object) -> bool:
    """NaN, NaT and NA are how NumPy and pandas spell null."""
    if isinstance(value, np.datetime64 | np.timedelta64):
        return bool(np.isnat(value))
    if isinstance(value, float | np.floating):
        return math.isnan(value)
    return value is None or value is pd.NA or value is pd.NaT


def to_arrow(table: Table) -> pa.Table:
    if not isinstance(table, pd.DataFrame):
        whole = table if isinstance(table, pa.Table) else read_stream(table).read_all()
        return _without_views(whole).replace_schema_metadata()
    return pa.table({name: arrow_column(name, column) for name, column in columns_of(table).items()})


def read_stream(rows: object) -> pa.RecordBatchReader:
    if not hasattr(rows, "__arrow_c_stream__"):
        raise TypeError(
            f"rows must be a pandas DataFrame, an Arrow Table or an Arrow stream, not a {type(rows).__name__}"
        )
    return pa.RecordBatchReader.from_stream(from_its_start(rows))


def read_answer(content: bytes) -> pa.Table:
    """Arrow itself takes a stream that is cut between two messages for a whole one."""
    if not content.endswith(_END_OF_STREAM):
        raise FurrowError("unavailable", "a node's answer was cut short; try again")
    return pa.ipc.open_stream(content).read_all()


def _without_views(table: pa.Table) -> pa.Table:
    """Polars and Delta keep texts as views, which few of Arrow's functions take."""
    for place, field in enumerate(table.schema):
        if value_type(field.type) == pa.string_view():
            table = table.set_column(place, field.name, decoded(table.column(place)))
    return table


def columns_of(table: pd.DataFrame | pa.Table) -> dict[str, Column]:
    """With the levels of a named index, and with no value converted."""
    if isinstance(table, pd.DataFrame):
        named_index = any(name is not None for name in table.index.names)
        frame = _with_index_last(table) if named_index else table.reset_index(drop=True)
        columns = [
            (str(name), arrow_column(str(name), one) if isinstance(one.dtype, pd.ArrowDtype) else one)
            for name, one in frame.items()
        ]
    else:
        columns = named_columns(table.schema, table.columns)
    if len(dict(columns)) < len(columns):
        raise ValueError(f"two columns have one name, among {[name for name, _ in columns]}")
    return dict(columns)


def named_columns(fields: Iterable[pa.Field], columns: list[pa.ChunkedArray]) -> list[tuple[str, Column]]:
    return [(field.name, _with_periods(field, one)) for field, one in zip(fields, columns, strict=True)]


def _with_periods(field: pa.Field, column: pa.ChunkedArray) -> Column:
    """Until pandas has registered that type, only the field's metadata tells its values from counts."""
    noted = field.metadata or {}
    if noted.get(b"ARROW:extension:name") != b"pandas.period":
        return column
    frequency = json.loads(noted.get(b"ARROW:extension:metadata", b'{"freq": "D"}'))["freq"]
    return pd.Series(
        pd.arrays.PeriodArray(column.fill_null(pd.NaT.value).to_numpy(), pd.PeriodDtype(frequency))
    )


def arrow_column(name: str, column: Column) -> pa.ChunkedArray:
    if not isinstance(column, pd.Series):
        return column
    kinds = _one_kind(name, column)
    kind: Any = column.dtype
    if _is_zoned_category(kind):
        column = column.astype(kind.categories.dtype)  # Arrow would drop the zone.
    elif column.dtype == object and pd.api.types.infer_dtype(column) == "period":
        column = column.infer_objects()
    elif kinds == {"UUIDs"}:
        ids = [None if is_null(value) else value.bytes for value in column.astype(object)]
        return pa.chunked_array([pa.array(ids, pa.binary(16)).cast(pa.uuid())])
    return pa.Table.from_pandas(column.to_frame(name), preserve_index=False)[0]


def _with_index_last(frame: pd.DataFrame) -> pd.DataFrame:
    """The index's levels become columns, unless a column has that name."""
    levels = frame.index.to_frame(index=False).rename(columns=str)
    levels = levels.drop(columns=[name for name in levels if name in frame.columns])
    return pd.concat([frame.reset_index(drop=True), levels], axis=1)


def _is_zoned_category(kind: Any) -> bool:
    return isinstance(kind, pd.CategoricalDtype) and isinstance(kind.categories.dtype, pd.DatetimeTZDtype)


def _one_kind(name: str, column: Any) -> set[str]:
    """Arrow reads every time of such a column like the first, in its zone or as a date, and widens floats."""
    values = column.dtype.categories if isinstance(column.dtype, pd.CategoricalDtype) else column
    kinds = {_kind_of(value) for value in values.dropna()} if values.dtype == object else set()
    if len(kinds) > 1:
        raise FurrowError(
            "bad_input",
            f"the column {name} mixes {' and '.join(sorted(kinds))}; convert it to one of them",
        )
    return kinds


def _kind_of(value: object) -> str:
    if isinstance(value, datetime):
        return "times without a zone" if value.utcoffset() is None else "times with a zone"
    if isinstance(value, np.float16 | np.float32):
        return f"{8 * value.itemsize}-bit floats"
    if isinstance(value, uuid.UUID):
        return "UUIDs"
    return "dates" if isinstance(value, date) else "other values"


def records(table: pa.Table) -> list[Json]:
    columns = [values_of(plain(name, decoded(table[name]))) for name in table.column_names]
    return [dict(zip(table.column_names, row, strict=True)) for row in zip(*columns, strict=True)]


def values_of(column: Column) -> list[Any]:
    values = list(column) if isinstance(column, pd.Series) else column.to_pylist()
    return [None if is_null(value) else value for value in values]


def require_columns(table: pa.Table, names: list[str]) -> pa.Table:
    if absent := [name for name in names if name not in table.column_names]:
        raise ValueError(f"the table has no column {', '.join(absent)}")
    return table.select(names)


def pieces(table: pa.Table, rows: int, label: str) -> Iterator[tuple[int, list[dict[str, Any]]]]:
    """Yields each piece with its first row's position, under a progress bar on a terminal."""
    with tqdm(total=table.num_rows, desc=label, unit=" rows", disable=None, leave=False) as bar:
        start = 0
        for first in range(0, table.num_rows, rows):
            for piece in _halved_to_fit(records(table.slice(first, rows))):
                yield start, piece
                start += len(piece)
                bar.update(len(piece))


def _halved_to_fit(rows: list[Json]) -> Iterator[list[Json]]:
    if len(rows) == 1 or len(dumps(rows)) <= BYTES_PER_PIECE:
        yield rows
    else:
        yield from _halved_to_fit(rows[: len(rows) // 2])
        yield from _halved_to_fit(rows[len(rows) // 2 :])
