"""Reduces a column to its plain values, once, before anything checks or sends them.

The types are those that the command line finds in the same table's Parquet file.
"""

import uuid

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from furrow.errors import FurrowError


def value_type(kind: pa.DataType) -> pa.DataType:
    """What is left of a type without its encodings and extensions."""
    if pa.types.is_dictionary(kind) or pa.types.is_run_end_encoded(kind):
        return value_type(kind.value_type)
    return value_type(kind.storage_type) if isinstance(kind, pa.BaseExtensionType) else kind


def decoded(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Without dictionaries, runs, views and extensions. The members of a struct stay as they are."""
    return pa.chunked_array([_decoded(chunk) for chunk in column.chunks or [pa.nulls(0, column.type)]])


def _decoded(values: pa.Array) -> pa.Array:
    kind = values.type
    if pa.types.is_dictionary(kind):
        return _decoded(values.dictionary).take(values.indices)
    if pa.types.is_run_end_encoded(kind):
        rows = np.arange(values.offset, values.offset + len(values))
        return _decoded(values.values).take(np.searchsorted(values.run_ends, rows, side="right"))
    if isinstance(kind, pa.BaseExtensionType):
        return _meant(kind.extension_name, _decoded(values.storage))
    if kind == pa.string_view():
        return values.cast(pa.large_string())
    return values.cast(pa.large_binary()) if kind == pa.binary_view() else values


def _meant(extension: str, stored: pa.Array) -> pa.Array:
    if extension == "arrow.uuid":
        return pa.array([one and str(uuid.UUID(bytes=one)) for one in stored.to_pylist()], pa.string())
    return stored.cast(pa.bool_()) if extension == "arrow.bool8" else stored


def is_bytes(kind: pa.DataType) -> bool:
    return kind in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(kind)


def plain(name: str, column: pa.ChunkedArray) -> pa.ChunkedArray:
    """In the few types that a node takes, unless no field can hold its values. It must be `decoded`."""
    kind = column.type
    if kind == pa.float32():
        # A 32-bit 0.1 is 0.1, as it is in a file or a topic, and not 0.10000000149.
        return column.cast(pa.string()).cast(pa.float64())
    if kind == pa.float16():
        return column.cast(pa.float64())
    if pa.types.is_integer(kind):
        return column.cast(pa.decimal128(20) if kind == pa.uint64() else pa.int64())
    if pa.types.is_decimal(kind) and kind.precision <= 38:
        return column.cast(pa.decimal128(kind.precision, kind.scale))
    if pa.types.is_timestamp(kind) and kind.tz:
        return column.cast(pa.timestamp(kind.unit, "UTC"))
    if kind == pa.date64():
        return column.cast(pa.date32())
    if pa.types.is_time(kind):
        return pc.replace_substring_regex(column.cast(pa.string()), r"(\.\d*[1-9])0*$|\.0*$", r"\1")
    return _texts(name, column) if is_bytes(kind) else column


def _texts(name: str, column: pa.ChunkedArray) -> pa.ChunkedArray:
    try:
        return column.cast(pa.large_binary()).cast(pa.large_string())
    except pa.ArrowInvalid:
        raise FurrowError(
            "bad_input",
            f"field '{name}': holds bytes that are not UTF-8; convert them to text, as with .hex()",
        ) from None
