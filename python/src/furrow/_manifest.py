"""The features that a caller names, for a training set and for the model that is trained on it."""

from collections.abc import Iterable, Mapping, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from furrow._encoding import dumps, is_null
from furrow.results import Json

Feature = str | Json
"""A feature version, or a manifest's entry: `ref` with any of `via`, `ago` and `categories`."""
Features = Mapping[str, Feature] | Sequence[str]
"""Feature versions such as "spend@v1:total_30d": by column name, or else named by themselves."""


def manifest_entry(column: str, feature: Feature) -> str | Json:
    if isinstance(feature, str):
        return feature if column == feature else {"name": column, "ref": feature}
    texts = {"categories": _texts(feature["categories"])} if "categories" in feature else {}
    return {**feature, "name": column, **texts}


def _texts(categories: Iterable[object]) -> list[str]:
    """As a string field stores them. pandas holds the code 7995 as 7995.0 if a null is beside it."""
    listed = list(categories)
    if any(map(is_null, listed)):
        raise ValueError("a null is no category, and reaches the model as a null; leave it out")
    return [one if isinstance(one, str) else dumps(one).decode().removesuffix(".0") for one in listed]


def spelled(feature: Feature) -> str:
    if isinstance(feature, str):
        return feature
    if others := feature.keys() - {"ref", "via", "ago", "categories"}:
        raise ValueError(f"a feature takes ref, via, ago and categories, and not {sorted(others)}")
    return " ".join([feature["ref"], *(f"{key} {feature[key]}" for key in ("via", "ago") if key in feature)])


def by_name(features: Features) -> dict[str, Feature]:
    return dict(features) if isinstance(features, Mapping) else {ref: ref for ref in features}


def with_categories(values: pa.Table, features: Features) -> pa.Table:
    """Gives a text as a model with these features gets it: as its index among them, or null."""
    for name, feature in by_name(features).items():
        if isinstance(feature, str) or "categories" not in feature:
            continue
        if not pa.types.is_string(values[name].type):
            raise ValueError(f"{name} is no string, so it takes no categories")
        texts = _texts(feature["categories"])
        indexes = pc.index_in(values[name], pa.array(texts, pa.string())).cast(pa.int64())
        values = values.set_column(values.column_names.index(name), name, indexes)
    return values
