"""Turns a trained model into an ONNX file whose one input is a row of the manifest's values."""

import copy
import importlib
import os
from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import pandas as pd

from furrow._cuts import converters, encode_targets, shape_targets
from furrow._imputers import impute, shape_imputed
from furrow._joins import OPSETS, calibrated, chained
from furrow._nulls import refuse_nulls, route_nulls, try_nulls
from furrow._parts import (
    by_position,
    cuts_into_bins,
    has_boosting,
    has_fine_categories,
    libraries,
    require_dense,
    require_doubles,
    require_faithful,
)
from furrow._precision import (
    compare_in_doubles,
    computes_before_trees,
    histogram_splits,
    lightgbm_splits,
    refuse_fractions,
    truncate_categories,
)

_OPSET = OPSETS[""]
_CLASSIFIER_OUTPUT = {"output": "probabilities", "index": 1}


@dataclass(frozen=True)
class Exported:
    graph: Any
    selection: dict[str, Any]
    """Which of the graph's outputs is the score."""
    predict: Callable[[pd.DataFrame], Any]
    """The library's own scores, which the cluster's must match."""
    mlflow_run: str | None = None

    def checked_on(self, sample: pd.DataFrame) -> tuple[bytes, pd.DataFrame, pd.DataFrame]:
        """The file, and rows with a `prediction` to verify it by: the sample's, and copies with nulls."""
        served = sample.astype(float)
        # The library gets the sample's own types, since it may read a category as its code.
        own = sample.astype(
            {name: float for name, kind in sample.dtypes.items() if kind != "category" and kind != "float32"}
        )
        given = served.assign(prediction=np.ravel(self.predict(own)).astype(float))
        tried, refused = try_nulls(served.sample(frac=1, random_state=0), self.predict)
        graph = copy.deepcopy(self.graph)
        if refused:
            refuse_nulls(graph, self.selection.get("output", graph.graph.output[0].name), refused)
        # Only equal files are twins, and converters leave these two to chance.
        graph.graph.name = "model"
        graph.opset_import.sort(key=lambda opset: opset.domain)
        return graph.SerializeToString(), given, tried


def export(model: object, columns: list[str]) -> Exported:
    if isinstance(model, str | os.PathLike):
        return _mlflow(os.fspath(model), columns)
    for library, convert in [("xgboost", _xgboost), ("lightgbm", _lightgbm), ("sklearn", _sklearn)]:
        if library in libraries(model):
            return convert(model, columns)
    raise TypeError(f"a {type(model).__name__} is no scikit-learn, XGBoost or LightGBM model")


def _mlflow(folder: str, columns: list[str]) -> Exported:
    from mlflow.models import Model

    description = Model.load(folder)
    inputs = description.get_input_schema()
    if inputs and inputs.has_input_names() and not inputs.is_tensor_spec():
        _require_order(inputs.input_names(), columns)
    for flavor in ("xgboost", "lightgbm", "sklearn"):
        if flavor in description.flavors:
            model = importlib.import_module(f"mlflow.{flavor}").load_model(folder)
            return replace(export(model, columns), mlflow_run=description.run_id)
    raise TypeError(f"{folder} has none of the flavors sklearn, xgboost and lightgbm")


def _sklearn(model: Any, columns: list[str]) -> Exported:
    from skl2onnx.sklapi import CastTransformer
    from sklearn.pipeline import make_pipeline

    _require_order(getattr(model, "feature_names_in_", None), columns)
    *before, last = _steps(model)
    require_faithful(model, last)
    if has_boosting(model):
        return _exported(_around_boosting(model, len(columns)), lambda rows: _estimate(model, rows))
    if has_fine_categories(last):
        raise ValueError(
            f"a {type(last).__name__} that encodes large categories itself would be served with other scores;"
            " put the encoder first in a Pipeline"
        )
    graph = _convert(model, len(columns), np.float32)
    bins = hasattr(last, "_predictors")
    _require_no_categories(getattr(last, "is_categorical_", None) is not None)
    if bins or cuts_into_bins(model) or has_fine_categories(before) or computes_before_trees(graph):
        if cuts_into_bins(last) or _hides_arithmetic(last):
            raise ValueError(
                f"a {type(last).__name__} that transforms values for its own trees or bins would be served"
                " with other scores; put the transformers first in a Pipeline"
            )
        require_doubles(model)
        # As scikit-learn does, transform in doubles and only then round for the last step.
        graph = _convert(
            make_pipeline(*before, CastTransformer(dtype=np.float32), last), len(columns), np.float64
        )
        if bins:
            compare_in_doubles(graph, histogram_splits(last))
    route_nulls(graph, last)
    refuse_fractions(graph)
    return _exported(graph, lambda rows: _estimate(model, rows))


def _around_boosting(model: Any, width: int) -> Any:
    from skl2onnx.sklapi import CastTransformer
    from sklearn.pipeline import make_pipeline

    *before, last = _steps(model)
    folds = getattr(last, "calibrated_classifiers_", None)
    if has_boosting(before) or not (
        last.method == "sigmoid" if folds else libraries(last) & {"xgboost", "lightgbm"}
    ):
        raise ValueError(
            "XGBoost and LightGBM are exported only by themselves, as a Pipeline's last step,"
            ' or calibrated with method="sigmoid"'
        )
    inner = last.n_features_in_
    if folds:
        graph = calibrated(folds, [_around_boosting(fold.estimator, inner) for fold in folds], inner)
    else:
        graph = export(last, list(getattr(last, "feature_names_in_", [""] * inner))).graph
    if not before:
        return graph
    require_doubles(before)
    require_dense(before, last)
    transformers = _convert(make_pipeline(*before, CastTransformer(dtype=np.float64)), width, np.float64)
    refuse_fractions(transformers)
    return chained(transformers, graph, width)


def _steps(model: Any) -> list[Any]:
    if type(model).__name__ == "FrozenEstimator":
        return _steps(model.estimator)
    if hasattr(model, "best_estimator_"):
        return _steps(model.best_estimator_)
    return (
        [inner for _, step in model.steps for inner in _steps(step)] if hasattr(model, "steps") else [model]
    )


def _hides_arithmetic(estimator: Any) -> bool:
    return computes_before_trees(_convert(estimator, estimator.n_features_in_, np.float32))


def _convert(model: Any, width: int, row_type: type) -> Any:
    from skl2onnx import convert_sklearn
    from skl2onnx.common.data_types import DoubleTensorType, FloatTensorType
    from sklearn.impute import SimpleImputer
    from sklearn.preprocessing import TargetEncoder

    doubles = row_type is np.float64
    for_doubles = {TargetEncoder: encode_targets} if doubles else {}
    return convert_sklearn(
        by_position(model),
        initial_types=[("X", (DoubleTensorType if doubles else FloatTensorType)([None, width]))],
        options={"zipmap": False} if hasattr(model, "predict_proba") else None,
        target_opset=dict(OPSETS),
        custom_conversion_functions=converters() | {SimpleImputer: impute} | for_doubles,
        custom_shape_calculators={TargetEncoder: shape_targets, SimpleImputer: shape_imputed},
    )


def _xgboost(model: Any, columns: list[str]) -> Exported:
    import xgboost
    from onnxmltools import convert_xgboost

    is_booster = isinstance(model, xgboost.Booster)
    unnamed = copy.deepcopy(model)
    booster = unnamed if is_booster else unnamed.get_booster()
    _require_order(booster.feature_names, columns)
    _require_no_categories("c" in (booster.feature_types or ()))
    booster.feature_names = None  # The converter knows features only as f0, f1 and so on.
    booster.feature_types = None  # It would round the thresholds of whole numbers.
    graph = convert_xgboost(unnamed, initial_types=_row_type(columns), target_opset=_OPSET)
    if is_booster:
        return _exported(graph, model.inplace_predict)
    return _exported(graph, lambda rows: _estimate(model, rows))


def _lightgbm(model: Any, columns: list[str]) -> Exported:
    from onnxmltools import convert_lightgbm

    booster = getattr(model, "booster_", model)
    _require_no_categories(bool(booster.pandas_categorical))
    names = booster.feature_name()
    _require_order(None if names[0] == "Column_0" else names, columns)
    numbered = copy.copy(model)
    if hasattr(model, "predict_proba"):
        numbered._classes = np.arange(len(model.classes_))  # The converter fails on booleans and floats.
    graph = convert_lightgbm(numbered, initial_types=_row_type(columns), zipmap=False, target_opset=_OPSET)
    compare_in_doubles(graph, lightgbm_splits(booster))
    truncate_categories(graph)
    return _exported(graph, lambda rows: _estimate(model, rows))


def _row_type(columns: list[str]) -> list[tuple[str, Any]]:
    from onnxmltools.convert.common.data_types import FloatTensorType

    return [("features", FloatTensorType([None, len(columns)]))]


def _exported(graph: Any, predict: Callable[[pd.DataFrame], Any]) -> Exported:
    classifies = any(output.name == _CLASSIFIER_OUTPUT["output"] for output in graph.graph.output)
    return Exported(graph, _CLASSIFIER_OUTPUT if classifies else {}, predict)


def _estimate(model: Any, rows: pd.DataFrame) -> Any:
    if not hasattr(model, "predict_proba"):
        return model.predict(rows)
    probabilities = model.predict_proba(rows)
    if probabilities.shape[1] != 2:
        raise ValueError(f"a score is one number, and this model has {probabilities.shape[1]} classes")
    return probabilities[:, 1]


def _require_no_categories(has_some: bool) -> None:
    if has_some:
        raise ValueError(
            "the model was trained on a category column, and splits on its codes, while serving gives it"
            " the values; train it on numbers"
        )


def _require_order(trained_on: Any, columns: list[str]) -> None:
    if trained_on is not None and list(trained_on) != columns:
        raise ValueError(f"the model was trained on {list(trained_on)}, but the manifest has {columns}")
