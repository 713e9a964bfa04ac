"""Reduces an undeclared column to what a node needs of it: whether it may say that a row is deleted.

Nothing else is converted or sent, so such a column may hold anything. The names and texts are those of
Java's `UndeclaredNames`.
"""

import re
from collections.abc import Mapping
from contextlib import suppress

import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from furrow._encoding import Column
from furrow._plain import decoded, is_bytes, value_type

_OPERATIONS = {"op", "__op", "Op", "OP", "operation", "operationType", "deleted", "is_deleted", "isDeleted"}
_SAYS_DELETE = (
    r"(?is)^[\x00- ]*(?:(?:delete|remove)d?[\x00- ]*$"
    r"""|\{.*(?::\s*["'](?:delete|remove)d?\s*["']|["']_*op["']\s*:\s*["']d["']|deleted["']\s*:\s*["']?true))"""
)
_says_delete = re.compile(_SAYS_DELETE, re.ASCII).match
_WORD = "delete"


def signs_of(column: Column) -> Column:
    """Nulls but for a word of deletion. Only objects with such a word or an operation stay objects."""
    if isinstance(column, pd.Series):
        return _among_objects(column) if column.dtype == object else signs_of(_as_arrow(column))
    kind = value_type(column.type)
    if pa.types.is_struct(kind):
        return _in_struct(decoded(column))
    if pa.types.is_map(kind):
        return _in_map(decoded(column))
    if kind in (pa.string(), pa.large_string(), pa.string_view(), pa.binary_view()) or is_bytes(kind):
        is_word = pc.match_substring_regex(decoded(column), _SAYS_DELETE)
        if pc.any(is_word).as_py():
            return pc.if_else(is_word, _WORD, None)
    return _nulls(len(column))


def _nulls(count: int) -> pa.ChunkedArray:
    return pa.chunked_array([pa.nulls(count)])


def _has_none(signs: Column) -> bool:
    return not isinstance(signs, pd.Series) and signs.type == pa.null()


def _as_arrow(column: pd.Series) -> Column:
    if isinstance(column.dtype, pd.CategoricalDtype):
        may_have_one = not _has_none(signs_of(column.dtype.categories.to_series()))
        return column.astype(object) if may_have_one else _nulls(len(column))
    if isinstance(column.dtype, pd.StringDtype | pd.ArrowDtype):
        return pa.table({"": pa.array(column)})[0]
    return _nulls(len(column))


def _in_struct(column: pa.ChunkedArray) -> Column:
    members = zip([field.name for field in column.type], map(signs_of, column.flatten()), strict=True)
    kept = {
        name: list(signs) if isinstance(signs, pd.Series) else signs.to_pylist()
        for name, signs in members
        if name in _OPERATIONS or not _has_none(signs)
    }
    rows = [dict(zip(kept, values, strict=True)) for values in zip(*kept.values(), strict=True)]
    return pd.Series(rows, dtype=object) if rows else _nulls(len(column))


def _in_map(column: pa.ChunkedArray) -> Column:
    keys = {key for chunk in column.chunks for key in _decoded_keys(chunk)}
    items = pa.chunked_array([chunk.items for chunk in column.chunks], column.type.item_type)
    if keys.isdisjoint(_OPERATIONS) and _has_none(signs_of(items)):
        return _nulls(len(column))
    return _among_objects(pd.Series([dict(pairs or ()) for pairs in column.to_pylist()], dtype=object))


def _decoded_keys(maps: pa.MapArray) -> list[str]:
    keys = decoded(pa.chunked_array([maps.keys]))
    return keys.unique().to_pylist() if keys.type in (pa.string(), pa.large_string()) else []


def _among_objects(column: pd.Series) -> Column:
    if pd.api.types.infer_dtype(column) == "string":
        with suppress(UnicodeError):  # Only a lone surrogate needs the slow way.
            return signs_of(pa.table({"": pa.array(column, pa.large_string(), from_pandas=True)})[0])
    signs = [_sign(value) for value in column]
    if any(isinstance(sign, dict) for sign in signs):
        return pd.Series(signs, dtype=object)
    return pa.chunked_array([pa.array(signs)])


def _sign(value: object) -> object:
    if isinstance(value, Mapping):
        members = ((str(name), _sign(inner)) for name, inner in value.items())
        return {name: sign for name, sign in members if sign or name in _OPERATIONS} or None
    text = value.decode("latin-1") if isinstance(value, bytes | bytearray) else value
    return _WORD if isinstance(text, str) and _says_delete(text) else None
