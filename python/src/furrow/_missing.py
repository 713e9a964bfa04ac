"""Serves XGBoost's `missing`: a number, such as -999, that the model was trained to read as null."""

from typing import Any

import numpy as np

from furrow._precision import require_opset

_OPSET_WITH_EQUAL_FLOATS = 11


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


def require_code(model: Any, missing: float | None) -> None:
    """Trained with missing=7, or with NaN in place of each 7, a booster has the same bytes."""
    # Only loading a model, or its caller, sets its base_score.
    has_forgotten = not hasattr(model, "missing") or (
        np.isnan(model.missing) and model.base_score is not None
    )
    if missing is None and has_forgotten:
        raise ValueError(
            "a booster or a saved model does not say which number it was trained to read as null; pass"
            " missing=np.nan if it had XGBoost's default, or else that number, such as missing=-999"
        )
