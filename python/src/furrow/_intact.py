"""Refuses keys, times and amounts that a data frame's types have probably mangled."""

import re
from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from furrow._encoding import without_nan
from furrow._plain import decoded, plain
from furrow.errors import FurrowError

GROUP = "group"
"""The type of a holdout's column that only names groups, for which any single value will do."""


def intact(table: pa.Table, types: Mapping[str, str]) -> pa.Table:
    """The plain values of the columns that `types` gives a Furrow type for."""
    return pa.table({name: _intact(table.field(name), table[name], kind) for name, kind in types.items()})


def _intact(field: pa.Field, column: pa.ChunkedArray, declared: str) -> pa.ChunkedArray:
    if _is_period(field):
        raise FurrowError(
            "bad_input",
            f"the column {field.name} holds pandas Periods, which would be sent as counts;"
            " convert it with .dt.start_time or .astype(str)",
        )
    values = decoded(column)
    if values.null_count < len(values):
        _require_fit(field.name, values, declared)
    return plain(field.name, values)


def _require_fit(name: str, values: pa.ChunkedArray, declared: str) -> None:
    kind = values.type
    if pa.types.is_duration(kind) or pa.types.is_interval(kind):
        raise FurrowError(
            "bad_input", f"field '{name}': holds durations; convert it to a number, as with .dt.days"
        )
    if (pa.types.is_timestamp(kind) or pa.types.is_date(kind)) and declared not in ("timestamp", GROUP):
        wanted = "text" if declared == "string" else f"a {declared}"
        raise FurrowError(
            "bad_input",
            f"field '{name}': holds times, and a time is not {wanted}; read the column without parsing it,"
            " or spell it as its other writers do, as with .dt.strftime",
        )
    if kind in (pa.float16(), pa.float32()) and declared != "double":
        places = re.fullmatch(r"decimal\((\d+)\)", declared)
        _require_apart(name, values.drop_null().to_numpy(), 10.0 ** -int(places[1]) if places else 1)


def intact_key(entity: int | str) -> int | str:
    """A row of a data frame turns its integers into floats, if another column holds those."""
    given: object = entity
    if isinstance(given, float | np.floating):
        _require_apart("entity", np.array([given]), 1)
    return entity


def intact_keys(entities: Mapping[str, int | str | None] | None) -> dict[str, int | str | None] | None:
    """A data frame's null is no key."""
    keys = without_nan(dict(entities or {}))
    return {name: None if key is None else intact_key(key) for name, key in keys.items()} or None


def short_floats(inputs: Mapping[str, object] | None) -> dict[str, str] | None:
    """The node checks these inputs, since only it knows their types."""
    return {
        name: f"FP{8 * value.itemsize}"
        for name, value in (inputs or {}).items()
        if isinstance(value, np.float16 | np.float32)
    } or None


def _require_apart(name: str, values: np.ndarray, step: float) -> None:
    finite = values[np.isfinite(values)]
    if (rounded := finite[np.spacing(np.abs(finite)) > step]).size:
        raise FurrowError(
            "bad_input",
            f"field '{name}': '{float(rounded[0]):.17g}' is a {8 * values.itemsize}-bit float, which has"
            " probably rounded it; take the column from its source as integers, decimals or text",
        )


def _is_period(field: pa.Field) -> bool:
    kind = field.type
    while pa.types.is_dictionary(kind) or pa.types.is_run_end_encoded(kind):
        kind = kind.value_type
    # Until pandas has registered the type, Arrow keeps its name in the metadata.
    noted = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    return str(getattr(kind, "extension_name", noted)) == "pandas.period"
