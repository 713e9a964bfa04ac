"""Takes a table's rows a part at a time, and encodes each part as the body of a call."""

import base64
from collections.abc import Iterator, Mapping
from dataclasses import dataclass

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc
from tqdm.auto import tqdm

from furrow._encoding import (
    BYTES_PER_PIECE,
    Table,
    by_shortest_digits,
    dumps,
    read_stream,
    records,
    without_views,
)

_BYTES_PER_PART = 32 << 20
_CELLS_AS_ARROW = 500_000
_CELLS_AS_JSON = 100_000
_FLAGS = ("_deleted", "__deleted", "__op")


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
            size += batch.nbytes
            if size >= _BYTES_PER_PART:
                yield without_views(pa.Table.from_batches(batches))
                batches, size = [], 0
        yield without_views(pa.Table.from_batches(batches, reader.schema))


def bodies(table: pa.Table, types: Mapping[str, str], *, is_nested: bool) -> Iterator[Body]:
    """`types` has the declared columns. A node makes room for each of them, given or not."""
    cast = None if is_nested else as_arrow(table, types)
    step = max(1, (_CELLS_AS_JSON if cast is None else _CELLS_AS_ARROW) // max(len(types), table.num_columns))
    for first in range(0, table.num_rows, step):
        yield from _halved_to_fit((table if cast is None else cast).slice(first, step), cast is not None)


def as_arrow(table: pa.Table, types: Mapping[str, str]) -> pa.Table | None:
    """In the types that a node takes as Arrow, or None if only JSON can spell a column."""
    columns = {name: _as_sent(name, table[name], types) for name in table.column_names}
    return None if any(column is None for column in columns.values()) else pa.table(columns)


def arrow_pieces(table: pa.Table, rows: int, label: str) -> Iterator[tuple[int, str]]:
    """Yields each piece of a table that is `as_arrow`, in Base64, with its first row's position."""
    with tqdm(total=table.num_rows, desc=label, unit=" rows", disable=None, leave=False) as bar:
        start, step = 0, max(1, min(rows, _CELLS_AS_ARROW // table.num_columns))
        for first in range(0, table.num_rows, step):
            for body in _halved_to_fit(table.slice(first, step), True):
                yield start, base64.b64encode(body.content).decode()
                start += body.rows
                bar.update(body.rows)


def _halved_to_fit(table: pa.Table, is_arrow: bool) -> Iterator[Body]:
    body = _arrow_body(table) if is_arrow else Body(dumps(records(table)), "application/json", table.num_rows)
    if table.num_rows == 1 or len(body.content) <= BYTES_PER_PIECE:
        yield body
    else:
        yield from _halved_to_fit(table.slice(0, table.num_rows // 2), is_arrow)
        yield from _halved_to_fit(table.slice(table.num_rows // 2), is_arrow)


def _arrow_body(table: pa.Table) -> Body:
    sink = pa.BufferOutputStream()
    batch = pa.record_batch([pa.concat_arrays(column.chunks) for column in table.columns], table.schema)
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_batch(batch)
    return Body(sink.getvalue().to_pybytes(), "application/vnd.apache.arrow.stream", table.num_rows)


def _words_of_deletion(column: pa.ChunkedArray, kind: pa.DataType) -> pa.ChunkedArray:
    """All that a node needs of an undeclared column, besides its name. The rest is sent as nulls."""
    if kind in (pa.string(), pa.large_string(), pa.string_view()):
        texts = column.cast(pa.large_string())
        is_word = pc.match_substring_regex(texts, "^(delete|remove)d?$", ignore_case=True)
        if pc.any(is_word).as_py():
            return pc.if_else(is_word, texts, None).cast(pa.string())
    return pa.chunked_array([pa.nulls(len(column))])


def _as_sent(name: str, column: pa.ChunkedArray, types: Mapping[str, str]) -> pa.ChunkedArray | None:
    """In one of the few types that a node takes as Arrow, or None if only JSON can spell it."""
    kind = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    if pa.types.is_nested(kind):
        return None
    if name not in types and name not in _FLAGS:
        return _words_of_deletion(column, kind)
    if pa.types.is_timestamp(kind) or kind == pa.date32():
        return column.cast(kind) if types.get(name) == "timestamp" else None
    if pa.types.is_integer(kind) and kind != pa.uint64():
        return column.cast(kind).cast(pa.int64())
    if kind in (pa.string(), pa.large_string()):
        return column.cast(kind).cast(pa.string()) if column.nbytes < 1 << 30 else None
    if kind in (pa.float32(), pa.float64(), pa.bool_(), pa.null()) or pa.types.is_decimal128(kind):
        return by_shortest_digits(column.cast(kind))
    return None
