"""Makes an exported model treat a null as its library does: with the same score, or with none."""

from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd

from furrow._precision import ensembles, require_opset

_TRIED_ROWS = 1_000
_MOST_FOR_A_COLUMN = 20
_BROADCASTING_OPSET = 9


def try_nulls(rows: pd.DataFrame, predict: Callable[[pd.DataFrame], Any]) -> tuple[pd.DataFrame, list[int]]:
    """Copies of some rows with nulls put in, each with its `prediction`, which is null if the library
    gives none; and the places of the columns in which it takes no null."""
    some = rows.head(max(1, min(_MOST_FOR_A_COLUMN, _TRIED_ROWS // len(rows.columns))))
    tried = [_predicted(some.assign(**{column: np.nan}), predict) for column in rows.columns]
    refused = [place for place, frame in enumerate(tried) if frame["prediction"].isna().all()]
    holes = np.random.default_rng(0).random(some.shape) < 0.5
    holes[0] = True
    holes[:, refused] = False
    return pd.concat([*tried, _predicted(some.mask(holes), predict)]), refused


def _predicted(rows: pd.DataFrame, predict: Callable[[pd.DataFrame], Any]) -> pd.DataFrame:
    try:
        return rows.assign(prediction=np.ravel(predict(rows)).astype(float))
    except ValueError:
        return rows.assign(prediction=np.nan)


def route_nulls(graph: Any, model: Any) -> None:
    """Tells each split of a scikit-learn tree or forest where a null goes, which skl2onnx leaves out."""
    members = list(getattr(model, "estimators_", [model]))
    trees = ensembles(graph)
    if len(trees) != 1 or not all(hasattr(member, "tree_") for member in members):
        return  # The verification refuses it, if that matters.
    attributes = {attribute.name: attribute.ints for attribute in trees[0].attribute}
    leftwards: list[Any] = [getattr(member.tree_, "missing_go_to_left", None) for member in members]
    if all(directions is not None for directions in leftwards):
        places = zip(attributes["nodes_treeids"], attributes["nodes_nodeids"], strict=True)
        attributes["nodes_missing_value_tracks_true"][:] = [
            int(leftwards[tree][node]) for tree, node in places
        ]


def refuse_nulls(graph: Any, output: str, columns: list[int]) -> None:
    """Adds zero times these columns to the output. A null makes it NaN, which the cluster refuses."""
    from onnx import helper, numpy_helper

    body = graph.graph
    for node in body.node:
        for names in (node.input, node.output):
            names[:] = ["furrow_score" if name == output else name for name in names]
    kind = next(one for one in body.output if one.name == output).type.tensor_type.elem_type
    row_type = helper.tensor_dtype_to_np_dtype(body.input[0].type.tensor_type.elem_type)
    body.initializer.extend(
        [
            numpy_helper.from_array(np.array(columns, np.int64), "furrow_columns"),
            numpy_helper.from_array(np.zeros((len(columns), 1), row_type), "furrow_zeros"),
        ]
    )
    body.node.extend(
        [
            helper.make_node("Gather", [body.input[0].name, "furrow_columns"], ["furrow_values"], axis=1),
            helper.make_node("MatMul", ["furrow_values", "furrow_zeros"], ["furrow_product"]),
            helper.make_node("Cast", ["furrow_product"], ["furrow_zero_or_nan"], to=kind),
            helper.make_node("Add", ["furrow_score", "furrow_zero_or_nan"], [output]),
        ]
    )
    require_opset(graph, _BROADCASTING_OPSET)
