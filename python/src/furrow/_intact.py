"""Refuses keys, times and amounts that a data frame's types have probably mangled."""

import re
from collections.abc import Mapping

import numpy as np
import pyarrow as pa

from furrow._encoding import without_nan
from furrow.errors import FurrowError


def require_intact(table: pa.Table, types: Mapping[str, str]) -> None:
    """Checks the columns that `types` gives a Furrow type for."""
    for field in table.schema:
        if field.name not in types:
            continue
        if _is_period(field):
            raise FurrowError(
                "bad_input",
                f"the column {field.name} holds pandas Periods, which would be sent as counts;"
                " convert it with .dt.start_time or .astype(str)",
            )
        if _is_short_float(field) and types[field.name] != "double":
            places = re.fullmatch(r"decimal\((\d+)\)", types[field.name])
            values = table[field.name].drop_null().cast(_values(field)).to_numpy()
            _require_apart(field.name, values, 10.0 ** -int(places[1]) if places else 1)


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


def _values(field: pa.Field) -> pa.DataType:
    return field.type.value_type if pa.types.is_dictionary(field.type) else field.type


def _is_short_float(field: pa.Field) -> bool:
    return _values(field) in (pa.float16(), pa.float32())


def _is_period(field: pa.Field) -> bool:
    # Until pandas has registered the type, Arrow keeps its name in the metadata.
    noted = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    return str(getattr(_values(field), "extension_name", noted)) == "pandas.period"
