"""Makes an exported tree take the branches that its library takes.

A value that is off by one rounding can cross a threshold, and then the score is off by any amount.
No sample shows that reliably, so whatever decides a branch is computed as the library computes it.
"""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

Split = tuple[int, int, float]
"""A tree's number, a feature's, and a threshold."""

_COPYING = {
    "ArrayFeatureExtractor",
    "Cast",
    "Concat",
    "Gather",
    "Identity",
    "Imputer",
    "OneHotEncoder",
    "Reshape",
    "Slice",
}
_ML_OPSET_WITH_DOUBLES = 3
_OPSET_WITH_WHERE = 9


def ensembles(graph: Any) -> list[Any]:
    return [node for node in graph.graph.node if node.op_type.startswith("TreeEnsemble")]


def computes_before_trees(graph: Any) -> bool:
    """Whether a tree gets values that are not plain copies of the row's."""
    computed: set[str] = set()
    for node in graph.graph.node:
        if node.op_type not in _COPYING or computed.intersection(node.input):
            computed.update(node.output)
    return any(node.input[0] in computed for node in ensembles(graph))


def compare_in_doubles(graph: Any, splits: Iterable[Split]) -> None:
    """Gives the ensemble a row of doubles, and the thresholds that its converter has rounded."""
    from onnx import TensorProto, helper, numpy_helper

    exact: dict[Split, float] = {}
    for tree, feature, threshold in splits:
        if exact.setdefault((tree, feature, float(np.float32(threshold))), threshold) != threshold:
            raise ValueError(
                f"the model splits its feature {feature + 1} at values near {threshold} that ONNX's"
                " converters can't tell apart; shift or round that feature"
            )
    (ensemble,) = ensembles(graph)
    attributes = {attribute.name: attribute for attribute in ensemble.attribute}
    rounded = attributes["nodes_values"]
    places = zip(
        attributes["nodes_treeids"].ints, attributes["nodes_featureids"].ints, rounded.floats, strict=True
    )
    values = np.array([exact.get(place, place[2]) for place in places], np.float64)
    rounded.CopyFrom(helper.make_attribute("nodes_values_as_tensor", numpy_helper.from_array(values)))
    for opset in graph.opset_import:
        if opset.domain == "ai.onnx.ml":
            opset.version = max(opset.version, _ML_OPSET_WITH_DOUBLES)
    graph.graph.input[0].type.tensor_type.elem_type = TensorProto.DOUBLE
    for node in graph.graph.node:
        if node.op_type == "Cast" and node.output[0] == ensemble.input[0]:
            node.attribute[0].i = TensorProto.DOUBLE


def truncate_categories(graph: Any) -> None:
    """LightGBM drops a category's fraction, where the graph would find 2.5 equal to no category."""
    from onnx import helper, numpy_helper

    (ensemble,) = ensembles(graph)
    attributes = {attribute.name: attribute for attribute in ensemble.attribute}
    splits = zip(attributes["nodes_featureids"].ints, attributes["nodes_modes"].strings, strict=True)
    is_category = np.zeros(graph.graph.input[0].type.tensor_type.shape.dim[1].dim_value, bool)
    is_category[[feature for feature, mode in splits if mode == b"BRANCH_EQ"]] = True
    if not is_category.any():
        return
    graph.graph.initializer.extend(
        [
            numpy_helper.from_array(np.zeros(1), "furrow_zero"),
            numpy_helper.from_array(is_category, "furrow_mask"),
        ]
    )
    row = ensemble.input[0]
    ensemble.input[0] = "furrow_whole"
    for node in [
        helper.make_node("Where", ["furrow_mask", "furrow_cut", row], ["furrow_whole"]),
        helper.make_node("Where", ["furrow_negative", "furrow_up", "furrow_down"], ["furrow_cut"]),
        helper.make_node("Less", [row, "furrow_zero"], ["furrow_negative"]),
        helper.make_node("Ceil", [row], ["furrow_up"]),
        helper.make_node("Floor", [row], ["furrow_down"]),
    ]:
        graph.graph.node.insert(0, node)
    require_opset(graph, _OPSET_WITH_WHERE)


def refuse_fractions(graph: Any) -> None:
    """Makes 2.5 an unknown category for ONNX's encoder, which is given it cast to 2."""
    from onnx import TensorProto, helper, numpy_helper

    nodes = graph.graph.node
    uncast = {node.output[0]: node.input[0] for node in nodes if node.op_type == "Cast"}
    for place, encoder in reversed(list(enumerate(nodes))):
        if encoder.op_type != "OneHotEncoder" or encoder.input[0] not in uncast:
            continue
        value, floor, is_fraction, unknown, category = (
            f"furrow_{name}_{place}" for name in ("value", "floor", "is_fraction", "unknown", "category")
        )
        graph.graph.initializer.append(numpy_helper.from_array(np.array([np.iinfo(np.int64).min]), unknown))
        whole = encoder.input[0]
        encoder.input[0] = category
        for node in [
            helper.make_node("Where", [is_fraction, unknown, whole], [category]),
            helper.make_node("Less", [floor, value], [is_fraction]),
            helper.make_node("Floor", [value], [floor]),
            helper.make_node("Cast", [uncast[whole]], [value], to=TensorProto.DOUBLE),
        ]:
            nodes.insert(place, node)
        require_opset(graph, _OPSET_WITH_WHERE)


def require_opset(graph: Any, version: int) -> None:
    """Raises the version of the standard operators to at least this one."""
    standard = [opset for opset in graph.opset_import if opset.domain == ""]
    for opset in standard or [graph.opset_import.add(domain="")]:
        opset.version = max(opset.version, version)


def lightgbm_splits(booster: Any) -> Iterator[Split]:
    for number, tree in enumerate(booster.dump_model()["tree_info"]):
        nodes = [tree["tree_structure"]]
        for node in nodes:
            if "threshold" in node:
                nodes += [node["left_child"], node["right_child"]]
                if node["missing_type"] == "Zero":
                    raise ValueError(
                        "a model with zero_as_missing would be served with other scores; train it with nulls"
                        " in place of those zeros"
                    )
                if node["decision_type"] == "<=":
                    yield number, node["split_feature"], node["threshold"]


def histogram_splits(model: Any) -> Iterator[Split]:
    """Those of scikit-learn's HistGradientBoosting, which has no public way to its trees."""
    for number, (tree, *_) in enumerate(model._predictors):
        for node in tree.nodes[tree.nodes["is_leaf"] == 0]:
            yield number, int(node["feature_idx"]), float(node["num_threshold"])
