"""Finds the parts of a scikit-learn model that need care, however deep they lie."""

import copy
from collections.abc import Iterator
from typing import Any

import numpy as np

_ROUNDING = 1e-14


def parts(model: Any) -> Iterator[Any]:
    """The model, and each fitted estimator inside it."""
    if isinstance(model, list | tuple):
        for item in model:
            yield from parts(item)
    elif hasattr(model, "get_params") or type(model).__name__ == "_CalibratedClassifier":
        yield model
        yield from parts(list(vars(model).values()))


def convert_as_usual(scope: Any, operator: Any, container: Any) -> None:
    """Runs skl2onnx's own converter, from within one that stands in for it."""
    from skl2onnx.common._registration import get_converter

    get_converter(operator.type)(scope, operator, container)


def multiply_in_doubles(scope: Any, operator: Any, container: Any) -> None:
    """skl2onnx makes the column of ones of PolynomialFeatures in 32 bits, whatever the others are."""
    from onnx import numpy_helper

    first = len(container.nodes)
    convert_as_usual(scope, operator, container)
    for node in container.nodes[first:]:
        if node.op_type == "ConstantOfShape":
            node.attribute[0].t.CopyFrom(numpy_helper.from_array(np.ones(1)))


def require_variance(transformers: list[Any]) -> None:
    """A component without variance is all rounding error, which trees split on and ONNX does not repeat."""
    for part in parts(transformers):
        if (variances := getattr(part, "explained_variance_", None)) is not None:
            size = variances.max() + np.sum(np.square(getattr(part, "mean_", 0)))
            if (real := int(np.sum(variances > _ROUNDING * size))) < len(variances):
                raise ValueError(
                    f"with trees, a {type(part).__name__} whose last components are only rounding error"
                    f" would be served with other scores; give it n_components={real}, or scale its input"
                )


def cuts_into_bins(model: Any) -> bool:
    """A bin's edge decides as a tree's threshold does, so it must be compared in doubles."""
    return any(type(part).__name__ in ("KBinsDiscretizer", "Binarizer") for part in parts(model))


def has_fine_categories(model: Any) -> bool:
    """Whether 32 bits would round a category or an imputer's code for null, or another whole number to it."""
    return any(
        np.any((np.abs(known) >= 2**24) | (np.abs(known - known.astype(np.float32)) > 0))
        for part in parts(model)
        for known in getattr(part, "categories_", [np.array([getattr(part, "missing_values", 0)])])
        if known.dtype.kind in "iuf"
    )


def _pools(encoder: Any) -> bool:
    return any(rare is not None for rare in getattr(encoder, "infrequent_categories_", ()))


def require_doubles(model: Any) -> None:
    """In doubles, a Normalizer's converter divides a row of zeros by zero."""
    if any(type(part).__name__ == "Normalizer" for part in parts(model)):
        raise ValueError(
            "with trees, bins or large categories, a Normalizer would be served with other scores"
        )


def libraries(model: object) -> set[str]:
    return {kind.__module__.partition(".")[0] for kind in type(model).__mro__}


def has_boosting(model: Any) -> bool:
    return any(libraries(part) & {"xgboost", "lightgbm"} for part in parts(model))


def require_dense(transformers: list[Any], last: Any) -> None:
    """XGBoost takes the zeros that a sparse matrix leaves out for nulls."""
    if any("xgboost" in libraries(part) for part in parts(last)) and any(map(_is_sparse, transformers)):
        raise ValueError(
            "XGBoost was trained on a sparse matrix, and would be served with other scores; pass"
            " sparse_output=False to the encoder, or sparse_threshold=0 to the ColumnTransformer"
        )


def _is_sparse(step: Any) -> bool:
    if hasattr(step, "sparse_output_"):
        return bool(step.sparse_output_)
    return any(getattr(part, "sparse_output", False) for part in parts(step))


def halve_margins(scope: Any, operator: Any, container: Any) -> None:
    """skl2onnx gives two classes the softmax of a discriminant and its negative, which counts it twice."""
    model = operator.raw_operator
    whole = model.coef_, model.intercept_
    if len(model.classes_) == 2 and not container.get_options(model, {"raw_scores": False})["raw_scores"]:
        model.coef_, model.intercept_ = model.coef_ / 2, model.intercept_ / 2
    convert_as_usual(scope, operator, container)
    model.coef_, model.intercept_ = whole


def as_convertible(model: Any) -> Any:
    """A copy whose ColumnTransformers pick by position, since a served row has no names, and whose votes
    are in the form that skl2onnx takes."""
    placed = copy.deepcopy(model)
    for part in parts(placed):
        if "transformers_" in vars(part):
            part.transformers_ = [
                (name, step, [int(place) for place in part._transformer_to_input_indices[name]])
                for name, step, _ in part.transformers_
            ]
        if type(part).__name__ in ("VotingClassifier", "VotingRegressor"):
            part.weights = None if part.weights is None else np.array(part._weights_not_none, float)
            part.flatten_transform = False
    return placed


def parse_columns(scope: Any, model: Any, inputs: list[Any], custom_parsers: Any = None) -> Any:
    """skl2onnx needs a ColumnTransformer's width before it has worked out what earlier steps give."""
    from skl2onnx._parse import sklearn_parsers_map

    if len(inputs) == 1 and not any(inputs[0].type.shape or ()):
        inputs[0].type.shape = [None, model.n_features_in_]
    return sklearn_parsers_map[type(model)](scope, model, inputs, custom_parsers=custom_parsers)


def _cuts_rounded_values(bayes: Any, model: Any) -> bool:
    """Its converter compares in 32 bits. A zero stays one there, unless a MinMaxScaler has made it."""
    return bayes.binarize is not None and (
        bayes.binarize != 0 or any(type(part).__name__ == "MinMaxScaler" for part in parts(model))
    )


def require_faithful(model: Any, last: Any) -> None:
    """Refuses what converts to a graph with other scores, on rows that a sample may well lack."""
    for part in parts(model):
        name = type(part).__name__
        if hasattr(part, "_predictors") and part is not last:
            advice = "use it by itself, or as a Pipeline's last step"
        elif name == "MaxAbsScaler" and getattr(part, "clip", False):
            advice = "use a MinMaxScaler to clip"
        elif name == "Normalizer" and part.norm == "max":
            advice = 'use norm="l1" or "l2"'
        elif name == "OneHotEncoder" and _pools(part):
            advice = "merge the rare categories in a derived feature"
        elif name == "OrdinalEncoder":
            advice = "use a OneHotEncoder, or the numbers themselves"
        elif name == "BernoulliNB" and _cuts_rounded_values(part, model):
            advice = "put a Binarizer before it, and pass binarize=None"
        elif name == "IsotonicRegression":
            advice = 'calibrate with method="sigmoid"'
        elif hasattr(part, "kneighbors"):
            advice = "it would choose otherwise among neighbours that are equally near"
        else:
            continue
        raise ValueError(f"this model's {name} would be served with other scores; {advice}")
