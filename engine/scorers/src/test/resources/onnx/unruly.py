"""Writes graphs that misbehave in ONNX Runtime. Each takes a row of two floats, and passes on zeros."""

from pathlib import Path

import numpy as np
from onnx import TensorProto, helper, numpy_helper
from onnx.helper import make_node as node


def save(name, nodes, **constants):
    graph = helper.make_graph(
        nodes,
        name,
        [helper.make_tensor_value_info("x", TensorProto.FLOAT, [1, 2])],
        [helper.make_tensor_value_info("y", TensorProto.FLOAT, None)],
        [numpy_helper.from_array(np.array(value), key) for key, value in constants.items()],
    )
    opsets = [helper.make_opsetid("", 15), helper.make_opsetid("ai.onnx.ml", 3)]
    model = helper.make_model(graph, opset_imports=opsets, ir_version=8)
    (Path(__file__).parent / f"{name}.onnx").write_bytes(model.SerializeToString())


# A null is cast to the least integer, whose division by -1 traps on x86.
save(
    "dividing",
    [
        node("Cast", ["x"], ["whole"], to=TensorProto.INT64),
        node("Split", ["whole"], ["a", "b"], axis=1),
        node("Equal", ["b", "zero"], ["by_zero"]),
        node("Where", ["by_zero", "one", "b"], ["divisor"]),
        node("Div", ["a", "divisor"], ["quotient"]),
        node("Cast", ["quotient"], ["y"], to=TensorProto.FLOAT),
    ],
    zero=np.int64(0),
    one=np.int64(1),
)

# A code past the table's end makes the runtime quote it.
save(
    "indexing",
    [
        node("ReduceSum", ["x"], ["sum"]),
        node("Cast", ["sum"], ["code"], to=TensorProto.INT64),
        node("Gather", ["table", "code"], ["y"]),
    ],
    table=np.arange(10, dtype=np.float32),
)

# The row says how much memory to fill.
save(
    "growing",
    [
        node("Cast", ["x"], ["whole"], to=TensorProto.INT64),
        node("Add", ["whole", "one"], ["sides"]),
        node("Reshape", ["sides", "flat"], ["shape"]),
        node("Expand", ["cell", "shape"], ["cells"]),
        node("ReduceSum", ["cells"], ["y"]),
    ],
    one=np.int64(1),
    flat=np.array([2]),
    cell=np.float32(1),
)

# Forty gigabytes, whatever the row.
save(
    "huge",
    [
        node("ReduceSum", ["x"], ["cell"]),
        node("Expand", ["cell", "shape"], ["cells"]),
        node("ReduceSum", ["cells"], ["y"]),
    ],
    shape=np.array([100_000, 100_000]),
)

# A first value under -1 goes round nodes 2 and 4 forever.
save(
    "circling",
    [
        node(
            "TreeEnsembleRegressor",
            ["x"],
            ["y"],
            domain="ai.onnx.ml",
            n_targets=1,
            nodes_treeids=[0] * 6,
            nodes_nodeids=[0, 1, 2, 3, 4, 5],
            nodes_modes=["BRANCH_LT", "LEAF"] * 3,
            nodes_featureids=[0] * 6,
            nodes_values=[-1.0] * 6,
            nodes_truenodeids=[2, 0, 4, 0, 2, 0],
            nodes_falsenodeids=[1, 0, 3, 0, 5, 0],
            target_treeids=[0] * 3,
            target_nodeids=[1, 3, 5],
            target_ids=[0] * 3,
            target_weights=[7.0] * 3,
        )
    ],
)

for name, training in [("dropping", True), ("not-dropping", False)]:
    save(
        name,
        [node("Dropout", ["x", "ratio", "training"], ["kept"]), node("ReduceSum", ["kept"], ["y"])],
        ratio=np.float32(0.5),
        training=training,
    )
