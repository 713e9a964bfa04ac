"""Python's values and tables as JSON, with no digit lost."""

import json
import math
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


def dumps(value: object) -> bytes:
    return json.dumps(value, default=_spell, allow_nan=False, separators=(",", ":")).encode()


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
        return format(value, "f")
    if isinstance(value, np.datetime64):
        return _spell(pd.Timestamp(value))  # Its item() may be a count of nanoseconds.
    if isinstance(value, np.generic):
        return value.item()
    raise TypeError(f"Furrow has no type for a {type(value).__name__}")


def without_nan(row: Json) -> Json:
    """NaN is how NumPy spells null."""
    return {name: None if _is_nan(value) else value for name, value in row.items()}


def _is_nan(value: object) -> bool:
    return isinstance(value, float | np.floating) and math.isnan(value)


def to_arrow(table: Table) -> pa.Table:
    if isinstance(table, pd.DataFrame):
        named_index = any(name is not None for name in table.index.names)
        levels = [(name, table.index.get_level_values(at)) for at, name in enumerate(table.index.names)]
        for name, column in [*table.items(), *(levels if named_index else [])]:
            _require_one_kind_of_time(name, column)
        table = pa.Table.from_pandas(table, preserve_index=named_index)
    elif not isinstance(table, pa.Table):
        raise TypeError(f"rows must be a pandas DataFrame or an Arrow Table, not a {type(table).__name__}")
    return table.replace_schema_metadata()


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


def records(table: pa.Table) -> list[Json]:
    return [without_nan(row) for row in table.to_pylist()]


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
