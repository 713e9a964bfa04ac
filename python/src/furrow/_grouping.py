"""Brings each key's labels together, so that a node reads its rows once for all of them."""

import re
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from furrow.errors import FurrowError

_TEXTS_PER_CHUNK = 16_384


class Grouping:
    """An order of a table's rows, in which the keys come as they first appear."""

    def __init__(self, keys: pa.ChunkedArray) -> None:
        codes = keys.combine_chunks().dictionary_encode(null_encoding="encode").indices.to_numpy()
        is_grouped = bool(np.all(codes[1:] >= codes[:-1]))
        self._order = None if is_grouped else pc.sort_indices(codes).to_numpy()

    def applied(self, table: pa.Table) -> pa.Table:
        return table if self._order is None else table.take(self._order)

    def undone(self, table: pa.Table) -> pa.Table:
        if self._order is None:
            return table
        places = np.empty_like(self._order)
        places[self._order] = np.arange(len(places))
        return pa.table([_taken(column, places) for column in table.columns], schema=table.schema)

    @contextmanager
    def naming_rows_from(self, start: int) -> Iterator[None]:
        """A node counts rows within the piece that it was sent."""
        try:
            yield
        except FurrowError as error:
            if named := re.match(r"row (\d+):", str(error)):
                place = start + int(named[1]) - 1
                place = place if self._order is None else int(self._order[place])
                error.args = (f"row {place + 1}:{str(error)[named.end() :]}",)
            raise


def _taken(column: pa.ChunkedArray, places: np.ndarray) -> pa.ChunkedArray:
    """Arrow joins a column's chunks to take from it, and one chunk holds only 2 GiB of texts."""
    if column.type != pa.string() or column.nbytes < 1 << 30:
        return column.take(places)
    whole = column.cast(pa.large_string()).combine_chunks()
    parts = np.array_split(places, len(places) // _TEXTS_PER_CHUNK + 1)
    return pa.chunked_array([whole.take(part).cast(pa.string()) for part in parts])
