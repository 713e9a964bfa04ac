"""A converter of SimpleImputer for skl2onnx.

Its own takes no doubles, adds no indicators, and keeps the columns that were all null in training.
"""

from typing import Any

import numpy as np

from furrow._cuts import Graph
from furrow._parts import convert_as_usual
from furrow._short import is_short


def impute(scope: Any, operator: Any, container: Any) -> None:
    from onnx import TensorProto
    from skl2onnx.common.data_types import FloatTensorType

    imputer = operator.raw_operator
    kept, marked = _columns(imputer)
    same_columns = len(kept) == imputer.n_features_in_ and not marked
    if same_columns and isinstance(operator.inputs[0].type, FloatTensorType):
        # That operator is known only to copy, so trees may follow it inside an ensemble.
        convert_as_usual(scope, operator, container)
        return
    graph = Graph(scope, operator, container)

    def is_missing(values: str) -> str:
        if np.isnan(imputer.missing_values):
            return graph.node("IsNaN", values)
        # NumPy compares a 32-bit value with a Python number in 32 bits.
        code = imputer.missing_values + np.float32(0) if is_short(imputer) else imputer.missing_values
        return graph.node("Equal", values, graph.constant(code))

    parts = []
    if kept:
        values = graph.columns(kept)
        fills = graph.constant(imputer.statistics_[kept].astype(np.float32 if is_short(imputer) else float))
        parts.append(graph.node("Where", is_missing(values), fills, values))
    if marked:
        parts.append(graph.node("Cast", is_missing(graph.columns(marked)), to=TensorProto.DOUBLE))
    graph.give(graph.node("Concat", *parts, axis=1))


def shape_imputed(operator: Any) -> None:
    kept, marked = _columns(operator.raw_operator)
    rows = operator.inputs[0].get_first_dimension()
    operator.outputs[0].type = type(operator.inputs[0].type)([rows, len(kept) + len(marked)])


def _columns(imputer: Any) -> tuple[list[int], list[int]]:
    """The columns that it fills, and those for which it adds an indicator."""
    kept = np.flatnonzero(~np.isnan(imputer.statistics_.astype(float)) | imputer.keep_empty_features)
    return kept.tolist(), imputer.indicator_.features_.tolist() if imputer.add_indicator else []
