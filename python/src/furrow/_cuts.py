"""Converters of the transformers that cut values into classes, for skl2onnx.

Its own round a value before they compare it, or put one that equals a threshold on the wrong side.
"""

import itertools
from dataclasses import dataclass
from typing import Any

import numpy as np

from furrow._parts import convert_as_usual
from furrow._short import is_short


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
    # NumPy compares a 32-bit value with a Python number in 32 bits.
    threshold = binarizer.threshold + np.float32(0) if is_short(binarizer) else binarizer.threshold
    above = np.nextafter(float(threshold), np.inf)
    _mark(scope, operator, container, [(at, above, np.inf) for at in range(binarizer.n_features_in_)])


def _one_hot(scope: Any, operator: Any, container: Any) -> None:
    encoder = operator.raw_operator
    is_strict = encoder.handle_unknown == "error"
    if is_strict and np.all(np.concatenate(encoder.categories_).astype(float) % 1 == 0):
        # That operator is known only to copy, so trees may follow it inside an ensemble.
        convert_as_usual(scope, operator, container)
        return
    graph = Graph(scope, operator, container)
    marks, owners = _match(graph, encoder)
    if is_strict:
        marks = graph.node(
            "Mul", marks, graph.one_or_fail(graph.node("MatMul", marks, graph.constant(owners)))
        )
    kept = [
        encoder.drop_idx_ is None or place != encoder.drop_idx_[column]
        for column, categories in enumerate(encoder.categories_)
        for place in range(len(categories))
    ]
    graph.give(graph.node("Gather", marks, graph.constant(np.flatnonzero(kept), np.int64), axis=1))


def _match(graph: "Graph", encoder: Any) -> tuple[str, Any]:
    """A 1 or a 0 for each category of each column, null among them; and which column each belongs to."""
    from onnx import TensorProto

    columns = [column for column, known in enumerate(encoder.categories_) for _ in known]
    categories = graph.constant(np.concatenate(encoder.categories_).astype(float))
    values = graph.columns(columns)
    nulls = graph.node("And", graph.node("IsNaN", values), graph.node("IsNaN", categories))
    found = graph.node("Or", graph.node("Equal", values, categories), nulls)
    return graph.node("Cast", found, to=TensorProto.DOUBLE), np.eye(len(encoder.categories_))[columns]


def encode_targets(scope: Any, operator: Any, container: Any) -> None:
    """Gives each column its category's number exactly, and the mean for an unknown one."""
    encoder = operator.raw_operator
    graph = Graph(scope, operator, container)
    marks, owners = _match(graph, encoder)
    known = graph.node("Greater", graph.node("MatMul", marks, graph.constant(owners)), graph.constant(0))
    numbers = graph.constant(owners * np.concatenate(encoder.encodings_)[:, None])
    mean = graph.constant(encoder.target_mean_)
    graph.give(graph.node("Where", known, graph.node("MatMul", marks, numbers), mean))


def shape_targets(operator: Any) -> None:
    rows = operator.inputs[0].get_first_dimension()
    operator.outputs[0].type = type(operator.inputs[0].type)([rows, len(operator.raw_operator.categories_)])


def _mark(scope: Any, operator: Any, container: Any, ranges: list[Any], weights: Any = None) -> None:
    """Gives a 1 or a 0 for each (column, low, high), by whether low <= value < high, times `weights`."""
    from onnx import TensorProto

    graph = Graph(scope, operator, container)
    columns, lows, highs = zip(*ranges, strict=True)
    values = graph.columns(columns)
    within = graph.node(
        "And",
        graph.node("GreaterOrEqual", values, graph.constant(lows)),
        graph.node("Less", values, graph.constant(highs)),
    )
    marks = graph.node("Cast", within, to=TensorProto.DOUBLE)
    graph.give(marks if weights is None else graph.node("MatMul", marks, graph.constant(weights)))


@dataclass(frozen=True)
class Graph:
    """Adds one transformer's nodes, which compute in doubles."""

    scope: Any
    operator: Any
    container: Any

    def constant(self, values: Any, kind: type = np.float64) -> str:
        from onnx.helper import np_dtype_to_tensor_dtype

        array: Any = np.asarray(values, kind)
        name: str = self.scope.get_unique_variable_name("constant")
        self.container.add_initializer(
            name, np_dtype_to_tensor_dtype(array.dtype), array.shape, array.ravel().tolist()
        )
        return name

    def node(self, operation: str, *inputs: str, **attributes: int) -> str:
        name: str = self.scope.get_unique_variable_name(operation)
        self.container.add_node(operation, list(inputs), [name], name=name, op_version=13, **attributes)
        return name

    def columns(self, places: Any) -> str:
        from onnx import TensorProto
        from skl2onnx.operator_converters.common import concatenate_variables

        row = concatenate_variables(self.scope, self.operator.inputs, self.container)
        doubles = self.node("Cast", row, to=TensorProto.DOUBLE)
        return self.node("Gather", doubles, self.constant(places, np.int64), axis=1)

    def rounded(self, values: str) -> str:
        from onnx import TensorProto

        return self.node("Cast", self.node("Cast", values, to=TensorProto.FLOAT), to=TensorProto.DOUBLE)

    def one_or_fail(self, counts: str) -> str:
        """A 1 for each row. The run fails, for an unknown category, unless all of the counts are 1."""
        from onnx import TensorProto

        ones: str = self.scope.get_unique_variable_name("known")
        whole = self.node("Cast", counts, to=TensorProto.INT64)
        self.container.add_node(
            "OneHotEncoder", [whole], [ones], name=ones, op_domain="ai.onnx.ml", cats_int64s=[1], zeros=0
        )
        first = self.node("Gather", self.node("Flatten", ones), self.constant([0], np.int64), axis=1)
        return self.node("Cast", first, to=TensorProto.DOUBLE)

    def give(self, values: str) -> None:
        from skl2onnx.common.data_types import guess_proto_type

        kind = guess_proto_type(self.operator.outputs[0].type)
        self.container.add_node("Cast", [values], self.operator.output_full_names, op_version=13, to=kind)
