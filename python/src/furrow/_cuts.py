"""Converters of the transformers that cut values into classes, for skl2onnx.

Its own round a value before they compare it, or put one that equals a threshold on the wrong side.
"""

import itertools
from typing import Any

import numpy as np


def converters() -> dict[type, Any]:
    from sklearn.preprocessing import Binarizer, KBinsDiscretizer, OneHotEncoder

    return {KBinsDiscretizer: _bins, Binarizer: _binarize, OneHotEncoder: _one_hot}


def _bins(scope: Any, operator: Any, container: Any) -> None:
    bins = operator.raw_operator
    ranges = []
    for column, edges in enumerate(bins.bin_edges_):
        bounds = [-np.inf, *edges[1:-1], np.inf]
        ranges += [(column, low, high) for low, high in itertools.pairwise(bounds)]
    numbers = None
    if bins.encode == "ordinal":
        numbers = np.zeros((len(ranges), len(bins.n_bins_)))
        numbers[np.arange(len(ranges)), [column for column, *_ in ranges]] = np.concatenate(
            [np.arange(count) for count in bins.n_bins_]
        )
    _mark(scope, operator, container, ranges, numbers)


def _binarize(scope: Any, operator: Any, container: Any) -> None:
    binarizer = operator.raw_operator
    above = np.nextafter(float(binarizer.threshold), np.inf)
    _mark(scope, operator, container, [(at, above, np.inf) for at in range(binarizer.n_features_in_)])


def _one_hot(scope: Any, operator: Any, container: Any) -> None:
    from skl2onnx.operator_converters.one_hot_encoder import convert_sklearn_one_hot_encoder

    encoder = operator.raw_operator
    if encoder.handle_unknown == "error" or encoder._infrequent_enabled:
        convert_sklearn_one_hot_encoder(scope, operator, container)
        return
    ranges = [
        (column, category, np.nextafter(float(category), np.inf))
        for column, categories in enumerate(encoder.categories_)
        for place, category in enumerate(categories)
        if encoder.drop_idx_ is None or place != encoder.drop_idx_[column]
    ]
    _mark(scope, operator, container, ranges)


def _mark(scope: Any, operator: Any, container: Any, ranges: list[Any], weights: Any = None) -> None:
    """Gives a 1 or a 0 for each (column, low, high), by whether low <= value < high, times `weights`."""
    from onnx import TensorProto
    from skl2onnx.common.data_types import guess_proto_type
    from skl2onnx.operator_converters.common import concatenate_variables

    def constant(values: Any, kind: int = TensorProto.DOUBLE) -> str:
        name: str = scope.get_unique_variable_name("constant")
        container.add_initializer(name, kind, np.shape(values), np.ravel(values).tolist())
        return name

    def node(operation: str, *inputs: str, **attributes: int) -> str:
        name: str = scope.get_unique_variable_name(operation)
        container.add_node(operation, list(inputs), [name], name=name, op_version=13, **attributes)
        return name

    columns, lows, highs = zip(*ranges, strict=True)
    row = node("Cast", concatenate_variables(scope, operator.inputs, container), to=TensorProto.DOUBLE)
    values = node("Gather", row, constant(columns, TensorProto.INT64), axis=1)
    within = node(
        "And", node("GreaterOrEqual", values, constant(lows)), node("Less", values, constant(highs))
    )
    marks = node("Cast", within, to=TensorProto.DOUBLE)
    if weights is not None:
        marks = node("MatMul", marks, constant(weights))
    container.add_node(
        "Cast",
        [marks],
        operator.output_full_names,
        op_version=13,
        to=guess_proto_type(operator.outputs[0].type),
    )
