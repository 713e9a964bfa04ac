"""Converts a PowerTransformer, which skl2onnx can't compute in doubles."""

from typing import Any

import numpy as np

from furrow._cuts import Graph


def transform_powers(scope: Any, operator: Any, container: Any) -> None:
    from onnx import TensorProto

    transformer = operator.raw_operator
    graph = Graph(scope, operator, container)
    powers = transformer.lambdas_
    values = graph.columns(range(len(powers)))
    zero = graph.constant(0)
    if transformer.method == "box-cox":
        # The library has no answer for such a value, and its logarithm would pass for a null.
        is_positive = graph.node("Not", graph.node("LessOrEqual", values, zero))
        known = graph.one_or_fail(graph.node("Cast", is_positive, to=TensorProto.DOUBLE))
        result = graph.node("Mul", _box_cox(graph, values, powers), known)
    else:
        size = graph.node("Add", graph.node("Abs", values), graph.constant(1))
        below = graph.node("Neg", _box_cox(graph, size, 2 - powers))
        result = graph.node("Where", graph.node("Less", values, zero), below, _box_cox(graph, size, powers))
    if transformer.standardize:
        centred = graph.node("Sub", result, graph.constant(transformer._scaler.mean_))
        result = graph.node("Div", centred, graph.constant(transformer._scaler.scale_))
    graph.give(result)


def _box_cox(graph: Graph, values: str, powers: np.ndarray) -> str:
    is_zero = np.abs(powers) < np.spacing(1.0)
    divisors = graph.constant(np.where(is_zero, 1, powers))
    raised = graph.node("Sub", graph.node("Pow", values, divisors), graph.constant(1))
    logarithms = graph.node("Log", values)
    return graph.node(
        "Where", graph.constant(is_zero, np.bool_), logarithms, graph.node("Div", raised, divisors)
    )
