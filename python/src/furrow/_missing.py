"""Serves XGBoost's `missing`: a number, such as -999, that the model was trained to read as null."""

import re
from typing import Any

import numpy as np
import pandas as pd

from furrow._precision import require_opset

_OPSET_WITH_EQUAL_FLOATS = 11
_USUAL_CODE = re.compile(r"-1|-?9{2,}(\.9+)?|-9")
_MOST_SUSPECTS = 5  # A column's commonest values. Each costs a prediction.
_SPIKE = 5


def read_as_null(graph: Any, code: float) -> None:
    """Turns the code into NaN before the trees. XGBoost too compares the two in 32 bits."""
    from onnx import helper, numpy_helper

    body = graph.graph
    row = body.input[0].name
    for node in body.node:
        node.input[:] = ["furrow_with_nulls" if name == row else name for name in node.input]
    body.initializer.extend(
        numpy_helper.from_array(np.array(value, np.float32), name)
        for name, value in {"furrow_code": code, "furrow_nan": np.nan}.items()
    )
    for node in [
        helper.make_node("Where", ["furrow_is_code", "furrow_nan", row], ["furrow_with_nulls"]),
        helper.make_node("Equal", [row, "furrow_code"], ["furrow_is_code"]),
    ]:
        body.node.insert(0, node)
    require_opset(graph, _OPSET_WITH_EQUAL_FLOATS)


def require_no_lost_code(booster: Any, sample: pd.DataFrame) -> None:
    """A booster, and a model that was saved, no longer know their code.

    So this asks about each number of the sample that may have been one, unless the trees show that
    they saw it, or the scores are the same either way.
    """
    rows = sample.astype(np.float32)
    splits = booster.trees_to_dataframe().query("Feature != 'Leaf'")
    splits = splits.assign(Split=splits["Split"].astype(np.float32), left=splits["Missing"] == splits["Yes"])
    seen = set(splits["Split"])  # A histogram is cut at values that it has.
    suspects: dict[float, object] = {}
    for place, (name, column) in enumerate(rows.items()):
        own = splits[splits["Feature"] == (name if booster.feature_names else f"f{place}")]
        values = np.unique(column.dropna())
        if len(values) < 2:
            continue
        # Unless the nulls went that way, the end's side of such a split had real values.
        if np.any((own["Split"] > values[0]) & (own["Split"] <= values[1]) & ~own["left"]):
            seen.add(values[0])
        if np.any((own["Split"] > values[-2]) & (own["Split"] <= values[-1]) & own["left"]):
            seen.add(values[-1])
        # Nulls go right, unless training had some in that column.
        had_nulls = bool(own["left"].any())
        suspects.update(dict.fromkeys(_suspects(column, values, had_nulls), name))
    scores = booster.inplace_predict(rows)
    for code, name in suspects.items():
        if code not in seen and np.any(scores != booster.inplace_predict(rows, missing=float(code))):
            spelt = _spell(code)
            raise ValueError(
                f"the column {name} has {spelt}, and a booster or a saved model does not say whether it"
                f" was trained with missing={spelt}; pass missing={spelt} if so, or else missing=np.nan"
            )


def _suspects(column: pd.Series, values: np.ndarray, had_nulls: bool) -> list[float]:
    counts = column.value_counts()
    repeated = counts.index[counts > 1].to_numpy(np.float32)
    ends = [
        end
        for end, (low, high) in ((values[0], values[:2]), (values[-1], values[-2:]))
        if (end in repeated or _USUAL_CODE.fullmatch(_spell(end))) and _stands_apart(values, low, high)
    ]
    # Where the sample has nulls of its own, only a spike among the other values is a sign.
    common = _MOST_SUSPECTS if not column.isna().any() else int(counts.iloc[0] > _SPIKE * counts.iloc[1])
    return [*ends, *values[values == 0], *(repeated[:common] if had_nulls else ())]


def _spell(value: float) -> str:
    return np.format_float_positional(np.float32(value), trim="-")


def _stands_apart(values: np.ndarray, low: float, high: float) -> bool:
    """Unlike the 99 that ends a run of ages, or the -1 that begins a range of changes."""
    return bool(low < 0 <= high or high - low > 2 * np.median(np.diff(values)))
