"""Serves the boosted models whose converters lack their objective's link, or miscount their trees.

Their trees are converted as a plain regressor's, whose sum is the margin, and the link is added here.
"""

import json
import re
from typing import Any

import numpy as np

from furrow._joins import Assembly

_XGBOOST_LINKS = {
    "binary:logistic": "Sigmoid",
    "reg:logistic": "Sigmoid",
    "count:poisson": "Exp",
    "reg:gamma": "Exp",
    "reg:tweedie": "Exp",
    "survival:aft": "Exp",
    "survival:cox": "Exp",
}
_UNKNOWN_TO_XGBOOSTS_CONVERTER = {"reg:logistic", "survival:aft", "survival:cox"}
_LIGHTGBM_LINKS = {
    "cross_entropy": "Sigmoid",
    "cross_entropy_lambda": "Softplus",
    "fair": "Identity",
    "mape": "Identity",
}
_LIGHTGBM_OBJECTIVE = re.compile(r"^objective=(.*)$", re.MULTILINE)


def xgboost_link(booster: Any, *, is_regressor: bool) -> str | None:
    """The ONNX operator, or None if the converter needs no help."""
    learner = json.loads(booster.save_config())["learner"]
    objective, trees = learner["objective"]["name"], learner["gradient_booster"]
    is_forest = int(trees.get("gbtree", trees)["gbtree_model_param"]["num_parallel_tree"]) > 1
    if int(learner["learner_model_param"]["num_class"]) > 1 or objective == "binary:hinge":
        return None
    if (
        is_forest
        or objective in _UNKNOWN_TO_XGBOOSTS_CONVERTER
        or (is_regressor and objective == "binary:logistic")
    ):
        return _XGBOOST_LINKS.get(objective, "Identity")
    return None


def xgboost_trees(booster: Any, *, stops_early: bool) -> tuple[Any, float]:
    """A regressor of the trees that count, and what the margin has beyond their sum."""
    import xgboost

    if stops_early and (best := booster.attr("best_iteration")) is not None:
        booster = booster[: int(best) + 1]
    saved = json.loads(booster.save_raw("json"))
    learner = saved["learner"]
    learner["objective"] = {"name": "reg:squarederror", "reg_loss_param": {"scale_pos_weight": "1"}}
    learner["learner_model_param"]["base_score"] = "0"
    learner["attributes"] = {}
    trees = xgboost.XGBRegressor()
    trees.load_model(bytearray(json.dumps(saved).encode()))
    row = np.zeros((1, booster.num_features()))
    return trees, float(booster.inplace_predict(row, predict_type="margin")[0]) - float(trees.predict(row)[0])


def lightgbm_link(booster: Any) -> str | None:
    """The ONNX operator, or None if the converter needs no help."""
    named = _LIGHTGBM_OBJECTIVE.search(booster.model_to_string(num_iteration=1))
    return _LIGHTGBM_LINKS.get(named[1]) if named else None


def lightgbm_trees(booster: Any) -> Any:
    import lightgbm

    saved = _LIGHTGBM_OBJECTIVE.sub("objective=regression", booster.model_to_string(), count=1)
    trees = lightgbm.Booster(model_str=saved)
    trees.params["objective"] = "regression"
    return trees


def linked(trees: Any, link: str, width: int, *, classifies: bool, base: float = 0) -> Any:
    whole = Assembly(width)
    margin = whole.node("Add", whole.feed(whole.row, trees).name, whole.constant(np.float32(base)))
    score = whole.node(link, margin)
    if not classifies:
        return whole.finish(score, "score")
    first = whole.node("Sub", whole.constant(np.float32(1)), score)
    return whole.finish(whole.node("Concat", first, score, axis=1), "probabilities")
