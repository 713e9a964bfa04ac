"""Turns a trained model into an ONNX file whose one input is a row of the manifest's values."""

import copy
import importlib
import json
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np
import pandas as pd

from furrow._cuts import converters, encode_targets, shape_targets
from furrow._imputers import impute, shape_imputed
from furrow._joins import OPSETS, calibrated, chained, give_margins, last_column
from furrow._leaves import average_before_link, weigh_dropped_trees
from furrow._links import lightgbm_link, lightgbm_trees, linked, xgboost_link, xgboost_trees
from furrow._missing import read_as_null, require_code
from furrow._nulls import refuse_nulls, trees, try_nulls
from furrow._parts import (
    as_convertible,
    cuts_into_bins,
    halve_margins,
    has_boosting,
    has_fine_categories,
    libraries,
    multiply_in_doubles,
    parse_columns,
    parts,
    require_dense,
    require_doubles,
    require_faithful,
    require_variance,
)
from furrow._powers import transform_powers
from furrow._precision import (
    compare_in_doubles,
    computes_before_trees,
    histogram_splits,
    lightgbm_splits,
    refuse_fractions,
    truncate_categories,
)
from furrow._scalers import scalers
from furrow._short import (
    as_floats,
    require_exact,
    require_followed,
    round_columns,
    short_columns,
    traced,
    widened_integers,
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
    doubles: Sequence[str] = ()
    """The columns of small integers that the library converts to doubles."""
    knows_order: bool = False
    """Whether the model names its columns, which were then found in the manifest's order."""

    def checked_on(self, sample: pd.DataFrame) -> tuple[bytes, pd.DataFrame, pd.DataFrame]:
        """The file, and rows with a `prediction` to verify it by: the sample's, and copies with nulls."""
        sample = sample.astype(dict.fromkeys(self.doubles, float))
        numbers, are_short = as_floats(sample), short_columns(sample)
        given = numbers.assign(prediction=np.ravel(self.predict(_own(sample))).astype(float))
        tried, refused = try_nulls(numbers.sample(frac=1, random_state=0), self.predict)
        # In these types the rows are sent with the values that they are stored with.
        stored = {name: np.float32 if short else float for name, short in zip(sample, are_short, strict=True)}
        graph = copy.deepcopy(self.graph)
        round_columns(graph, are_short)
        if refused:
            refuse_nulls(graph, self.selection.get("output", graph.graph.output[0].name), refused)
        # Only equal files are twins, and converters leave these two to chance.
        graph.graph.name = "model"
        graph.opset_import.sort(key=lambda opset: opset.domain)
        return graph.SerializeToString(), given.astype(stored), tried.astype(stored)


def _own(sample: pd.DataFrame) -> pd.DataFrame:
    """The library gets the sample's categories as they are, since it may read one as its code."""
    return as_floats(sample).assign(
        **{str(name): one for name, one in sample.items() if one.dtype == "category"}
    )


def export(model: object, sample: pd.DataFrame, missing: float | None = None) -> Exported:
    """The sample has the manifest's columns, in the types that the model was trained on."""
    if isinstance(model, str | os.PathLike):
        return _mlflow(os.fspath(model), sample, missing)
    if missing is not None and "xgboost" not in libraries(model):
        raise ValueError("missing is for an XGBoost model by itself; one inside a Pipeline keeps its own")
    try:
        if "xgboost" in libraries(model):
            exported = _xgboost(model, list(sample.columns), missing)
            require_code(model, missing)
            return exported
        if "lightgbm" in libraries(model):
            return _lightgbm(model, list(sample.columns))
        if "sklearn" in libraries(model):
            return _sklearn(model, sample)
    except RuntimeError as failure:
        cause = str(failure).strip().partition("\n")[0]
        raise ValueError(f"this {type(model).__name__} can't be converted to ONNX: {cause}") from failure
    raise TypeError(f"a {type(model).__name__} is no scikit-learn, XGBoost or LightGBM model")


def _boosted(model: Any, columns: list[str]) -> Exported:
    return (_xgboost if "xgboost" in libraries(model) else _lightgbm)(model, columns)


def _mlflow(folder: str, sample: pd.DataFrame, missing: float | None) -> Exported:
    from mlflow.models import Model

    description = Model.load(folder)
    inputs = description.get_input_schema()
    if inputs and inputs.has_input_names() and not inputs.is_tensor_spec():
        _require_order(inputs.input_names(), list(sample.columns))
    for flavor in ("xgboost", "lightgbm", "sklearn"):
        if flavor in description.flavors:
            model = importlib.import_module(f"mlflow.{flavor}").load_model(folder)
            return replace(export(model, sample, missing), mlflow_run=description.run_id)
    raise TypeError(f"{folder} has none of the flavors sklearn, xgboost and lightgbm")


def _sklearn(model: Any, sample: pd.DataFrame) -> Exported:
    _require_order(getattr(model, "feature_names_in_", None), list(sample.columns))
    require_faithful(model, _steps(model)[-1])
    _require_score(_steps(model)[-1])
    doubles = widened_integers(model, sample.head(1), _estimate)
    row = _own(sample.head(1).astype(dict.fromkeys(doubles, float)))
    margins = _scores_by_margin(model)
    graph = _graph(traced(model, lambda twin: _estimate(twin, row)), len(sample.columns), margins)
    exported = _exported(
        last_column(graph, len(sample.columns)) if margins else graph, lambda rows: _estimate(model, rows)
    )
    return replace(exported, doubles=doubles, knows_order=hasattr(model, "feature_names_in_"))


def _require_score(estimator: Any) -> None:
    from sklearn.base import is_classifier, is_regressor

    if hasattr(estimator, "predict_proba") or has_boosting(estimator):
        return
    if not (_scores_by_margin(estimator) if is_classifier(estimator) else is_regressor(estimator)):
        raise ValueError(
            f"this {type(estimator).__name__} is not served, since it is neither a regressor nor a classifier"
            " with probabilities or a decision function; fit one of those to its output, or register a model"
            " of kind external and score its features yourself"
        )


def _scores_by_margin(model: Any) -> bool:
    return hasattr(model, "decision_function") and not hasattr(model, "predict_proba")


def _graph(model: Any, width: int, margins: bool = False) -> Any:
    """With `margins`, a classifier gives its decision function in place of probabilities."""
    from skl2onnx.sklapi import CastTransformer
    from sklearn.pipeline import make_pipeline

    *before, last = _steps(model)
    require_exact(_before_exact_comparison(_steps(model)))
    if has_boosting(model):
        graph = _around_boosting(model, width)
        if margins:
            give_margins(graph)
        return graph
    if _is_sigmoid(last):
        return _calibrated(before, last, width)
    if has_fine_categories(last):
        raise ValueError(
            f"a {type(last).__name__} that encodes large categories itself would be served with other scores;"
            " put the encoder first in a Pipeline"
        )
    graph = _convert(model, width, np.float32, margins)
    bins = hasattr(last, "_predictors")
    _require_no_categories(getattr(last, "is_categorical_", None) is not None)
    if bins or cuts_into_bins(model) or has_fine_categories(before) or computes_before_trees(graph):
        if cuts_into_bins(last) or _hides_arithmetic(last):
            raise ValueError(
                f"a {type(last).__name__} that transforms values for its own trees or bins would be served"
                " with other scores; put the transformers first in a Pipeline"
            )
        require_doubles(model)
        require_followed(before)
        # These trees take values within 1e-7 for equal, so noise matters only once it is magnified.
        require_variance(before if not before or getattr(before[-1], "whiten", True) else before[:-1])
        # As scikit-learn does, transform in doubles and only then round for the last step.
        graph = _convert(
            make_pipeline(*before, CastTransformer(dtype=np.float32), last), width, np.float64, margins
        )
        if bins:
            compare_in_doubles(graph, histogram_splits(last))
    refuse_fractions(graph)
    return graph


def _before_exact_comparison(steps: list[Any]) -> list[Any]:
    """The steps up to the last that compares doubles. Other trees first round to 32 bits."""
    ends = [
        place + 1
        for place, step in enumerate(steps)
        if cuts_into_bins(step)
        or any(hasattr(part, "_predictors") or "lightgbm" in libraries(part) for part in parts(step))
    ]
    if not ends:
        return []
    *earlier, last = steps[: max(ends)]
    # What a ColumnTransformer or a FeatureUnion computes beside bins never reaches them.
    branches = getattr(last, "transformers_", getattr(last, "transformer_list", ()))
    return earlier + ([_before_exact_comparison(_steps(branch[1])) for branch in branches] or [last])


def _is_sigmoid(estimator: Any) -> bool:
    return hasattr(estimator, "calibrated_classifiers_") and estimator.method == "sigmoid"


def _calibrated(before: list[Any], calibration: Any, width: int) -> Any:
    """scikit-learn calibrates margins, and not probabilities, wherever a classifier has them."""
    from sklearn.pipeline import make_pipeline

    folds = calibration.calibrated_classifiers_
    classifiers = [make_pipeline(*before, *_steps(fold.estimator)) for fold in folds]
    return calibrated(
        folds, [_graph(one, width, hasattr(one, "decision_function")) for one in classifiers], width
    )


def _around_boosting(model: Any, width: int) -> Any:
    from skl2onnx.sklapi import CastTransformer
    from sklearn.pipeline import make_pipeline

    *before, last = _steps(model)
    if has_boosting(before) or not (_is_sigmoid(last) or libraries(last) & {"xgboost", "lightgbm"}):
        raise ValueError(
            "XGBoost and LightGBM are exported only by themselves, as a Pipeline's last step,"
            ' or calibrated with method="sigmoid"'
        )
    inner = last.n_features_in_
    if _is_sigmoid(last):
        graph = _calibrated([], last, inner)
    else:
        graph = _boosted(last, list(getattr(last, "feature_names_in_", [""] * inner))).graph
    if not before:
        return graph
    require_doubles(before)
    require_followed(before)
    require_variance(before)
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


def _convert(model: Any, width: int, row_type: type, margins: bool = False) -> Any:
    from skl2onnx import convert_sklearn
    from skl2onnx.common.data_types import DoubleTensorType, FloatTensorType
    from sklearn.compose import ColumnTransformer
    from sklearn.discriminant_analysis import LinearDiscriminantAnalysis
    from sklearn.impute import SimpleImputer
    from sklearn.preprocessing import PolynomialFeatures, PowerTransformer, TargetEncoder

    doubles = row_type is np.float64
    for_doubles = scalers() | {PolynomialFeatures: multiply_in_doubles} if doubles else {}
    own = {
        LinearDiscriminantAnalysis: halve_margins,
        PowerTransformer: transform_powers,
        SimpleImputer: impute,
        TargetEncoder: encode_targets,
    }
    # skl2onnx would wrap any classifier's scores in maps, bar a LinearSVC's, which lacks the option.
    has_maps = type(_steps(model)[-1]).__name__ != "LinearSVC" if margins else hasattr(model, "predict_proba")
    options = {"zipmap": False} if has_maps else {}
    return convert_sklearn(
        as_convertible(model),
        initial_types=[("X", (DoubleTensorType if doubles else FloatTensorType)([None, width]))],
        options={type(_steps(model)[-1]): options | {"raw_scores": True}} if margins else options or None,
        target_opset=dict(OPSETS),
        custom_conversion_functions=converters() | trees() | own | for_doubles,
        custom_parsers={ColumnTransformer: parse_columns},
        custom_shape_calculators={TargetEncoder: shape_targets, SimpleImputer: shape_imputed},
    )


def _xgboost(model: Any, columns: list[str], missing: float | None = None) -> Exported:
    import xgboost
    from onnxmltools import convert_xgboost

    is_booster = isinstance(model, xgboost.Booster)
    unnamed = copy.deepcopy(model)
    booster = unnamed if is_booster else unnamed.get_booster()
    _require_order(booster.feature_names, columns)
    _require_no_categories("c" in (booster.feature_types or ()))
    if json.loads(booster.save_config())["learner"]["gradient_booster"]["name"] == "gblinear":
        raise ValueError('XGBoost\'s booster="gblinear" has no converter; use a linear model of scikit-learn')
    own = np.nan if is_booster else model.missing
    if missing is not None and not np.isnan(own) and missing != own:
        raise ValueError(f"the model was trained with missing={own}, and not {missing}")
    code = own if missing is None else missing
    knows_order = booster.feature_names is not None
    if not is_booster:
        model = copy.copy(model)
        model.missing, unnamed.missing = code, np.nan
    booster.feature_names = None  # The converter knows features only as f0, f1 and so on.
    booster.feature_types = None  # It would round the thresholds of whole numbers.
    classifies = hasattr(model, "predict_proba")
    link = xgboost_link(booster, is_regressor=not (is_booster or classifies))
    trees, base = xgboost_trees(booster, stops_early=not is_booster) if link else (unnamed, 0)
    graph = convert_xgboost(trees, initial_types=_row_type(columns), target_opset=_OPSET)
    weigh_dropped_trees(graph, booster)
    if not np.isnan(code):
        read_as_null(graph, code)
    if link:
        graph = linked(graph, link, len(columns), classifies=classifies, base=base)
    predict = partial(model.inplace_predict, missing=code) if is_booster else partial(_estimate, model)
    return replace(_exported(graph, predict), knows_order=knows_order)


def _lightgbm(model: Any, columns: list[str]) -> Exported:
    from onnxmltools import convert_lightgbm

    booster = getattr(model, "booster_", model)
    _require_no_categories(bool(booster.pandas_categorical))
    names = booster.feature_name()
    _require_order(None if names[0] == "Column_0" else names, columns)
    settings = booster.model_to_string(num_iteration=1).splitlines()
    if "is_linear=1" in settings:
        raise ValueError("a model with linear_tree would be served with other scores; train it without")
    link, classifies = lightgbm_link(booster), hasattr(model, "predict_proba")
    numbered = lightgbm_trees(booster) if link else copy.copy(model)
    if classifies and not link:
        numbered._classes = np.arange(len(model.classes_))  # The converter fails on booleans and floats.
    graph = convert_lightgbm(numbered, initial_types=_row_type(columns), zipmap=False, target_opset=_OPSET)
    compare_in_doubles(graph, lightgbm_splits(booster))
    if "average_output" in settings:
        average_before_link(graph, booster)
    truncate_categories(graph)
    if link:
        graph = linked(graph, link, len(columns), classifies=classifies)
    return replace(_exported(graph, lambda rows: _estimate(model, rows)), knows_order=names[0] != "Column_0")


def _row_type(columns: list[str]) -> list[tuple[str, Any]]:
    from onnxmltools.convert.common.data_types import FloatTensorType

    return [("features", FloatTensorType([None, len(columns)]))]


def _exported(graph: Any, predict: Callable[[pd.DataFrame], Any]) -> Exported:
    classifies = any(output.name == _CLASSIFIER_OUTPUT["output"] for output in graph.graph.output)
    return Exported(graph, _CLASSIFIER_OUTPUT if classifies else {}, predict)


def _estimate(model: Any, rows: pd.DataFrame) -> Any:
    if not hasattr(model, "predict_proba"):
        scores = model.decision_function(rows) if _scores_by_margin(model) else model.predict(rows)
        if np.size(scores) != len(rows):
            raise ValueError(f"a score is one number, and this model gives {np.size(scores) // len(rows)}")
        return scores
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
