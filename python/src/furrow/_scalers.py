"""A converter of the scalers for skl2onnx, which rounds after each step if they work in 32 bits."""

from typing import Any

import numpy as np

from furrow._cuts import Graph
from furrow._parts import convert_as_usual
from furrow._short import is_short


def scalers() -> dict[type, Any]:
    from sklearn.preprocessing import MaxAbsScaler, MinMaxScaler, RobustScaler, StandardScaler

    return dict.fromkeys([MaxAbsScaler, MinMaxScaler, RobustScaler, StandardScaler], _scale)


def _scale(scope: Any, operator: Any, container: Any) -> None:
    scaler = operator.raw_operator
    if not is_short(scaler):
        convert_as_usual(scope, operator, container)
        return
    graph = Graph(scope, operator, container)
    values = graph.columns(range(scaler.n_features_in_))
    for operation, operand in _arithmetic(scaler):
        if operand is not None:
            values = graph.rounded(graph.node(operation, values, graph.constant(operand)))
    if getattr(scaler, "clip", False):
        for beyond, end in zip(["Less", "Greater"], scaler.feature_range, strict=True):
            limit = graph.constant(np.float32(end))
            values = graph.node("Where", graph.node(beyond, values, limit), limit, values)
    graph.give(values)


def _arithmetic(scaler: Any) -> list[tuple[str, Any]]:
    if hasattr(scaler, "with_mean"):
        return [
            ("Sub", np.float32(scaler.mean_) if scaler.with_mean else None),
            ("Div", np.float32(scaler.scale_) if scaler.with_std else None),
        ]
    if hasattr(scaler, "min_"):
        return [("Mul", scaler.scale_), ("Add", scaler.min_)]
    return [("Sub", getattr(scaler, "center_", None)), ("Div", scaler.scale_)]
