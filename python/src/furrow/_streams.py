"""Takes a table's rows a part at a time, and encodes each part as the body of a call."""

import base64
from collections.abc import Iterator
from dataclasses import dataclass, replace

import pandas as pd
import pyarrow as pa
from tqdm.auto import tqdm

from furrow._encoding import BYTES_PER_PIECE, Table, dumps, read_stream
from furrow._paths import Flat

_BYTES_PER_PART = 32 << 20
_CELLS_AS_ARROW = 500_000
_CELLS_AS_JSON = 100_000


@dataclass(frozen=True)
class Body:
    content: bytes
    media_type: str
    rows: int


def parts(rows: Table) -> Iterator[pd.DataFrame | pa.Table]:
    """What is in memory stays whole, so that all of it is checked before any is sent."""
    if isinstance(rows, pd.DataFrame | pa.Table):
        yield rows
        return
    with read_stream(rows) as reader:
        batches, size = [], 0
        for batch in reader:
            batches.append(batch)
            size += pa.ipc.get_record_batch_size(batch)
            if size >= _BYTES_PER_PART:
                yield pa.Table.from_batches(batches)
                batches, size = [], 0
        yield pa.Table.from_batches(batches, reader.schema)


def bodies(rows: Flat, declared: int, *, known_fields: int, is_nested: bool) -> Iterator[Body]:
    """A node makes room for each `declared` column, given or not.

    It refuses a body that names a field beyond the `known_fields`, since that column's values are not sent.
    """
    table = None if is_nested else rows.table()
    cast = None if table is None else as_arrow(table)
    step = max(1, (_CELLS_AS_JSON if cast is None else _CELLS_AS_ARROW) // max(declared, len(rows.columns)))
    for first in range(0, rows.num_rows, step):
        for body in _halved_to_fit((rows if cast is None else cast).slice(first, step)):
            yield replace(body, media_type=f"{body.media_type}; known_fields={known_fields}")


def as_arrow(table: pa.Table) -> pa.Table | None:
    """A table of plain columns as a node takes it, or None if only JSON can spell one of them."""
    columns = {name: _as_sent(table[name]) for name in table.column_names}
    return None if any(column is None for column in columns.values()) else pa.table(columns)


def arrow_pieces(table: pa.Table, rows: int, label: str) -> Iterator[tuple[int, str]]:
    """Yields each piece of a table that is `as_arrow`, in Base64, with its first row's position."""
    with tqdm(total=table.num_rows, desc=label, unit=" rows", disable=None, leave=False) as bar:
        start, step = 0, max(1, min(rows, _CELLS_AS_ARROW // table.num_columns))
        for first in range(0, table.num_rows, step):
            for body in _halved_to_fit(table.slice(first, step)):
                yield start, base64.b64encode(body.content).decode()
                start += body.rows
                bar.update(body.rows)


def _halved_to_fit(table: pa.Table | Flat) -> Iterator[Body]:
    body = _json_body(table) if isinstance(table, Flat) else _arrow_body(table)
    if table.num_rows == 1 or len(body.content) <= BYTES_PER_PIECE:
        yield body
    else:
        yield from _halved_to_fit(table.slice(0, table.num_rows // 2))
        yield from _halved_to_fit(table.slice(table.num_rows // 2))


def _json_body(rows: Flat) -> Body:
    return Body(dumps(rows.records()), "application/json", rows.num_rows)


def _arrow_body(table: pa.Table) -> Body:
    sink = pa.BufferOutputStream()
    batch = pa.record_batch([pa.concat_arrays(column.chunks) for column in table.columns], table.schema)
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_batch(batch)
    return Body(sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream", table.num_rows)


def _as_sent(column: pa.ChunkedArray) -> pa.ChunkedArray | None:
    kind = column.type
    if kind in (pa.string(), pa.large_string()):
        return column.cast(pa.string()) if column.nbytes < 1 << 30 else None
    is_taken = kind in (pa.int64(), pa.float64(), pa.bool_(), pa.date32(), pa.null())
    return column if is_taken or pa.types.is_timestamp(kind) or pa.types.is_decimal128(kind) else None
