"""Makes an exported model compute in 32 bits wherever its library does.

A 32-bit 0.3 is stored as 0.3, while the library saw 0.30000001192, and a threshold may lie between them.
"""

import copy
from collections.abc import Callable
from typing import Any

import numpy as np
import pandas as pd

from furrow._parts import parts
from furrow._precision import require_opset

_MARK = "_furrow_is_short"
_OPSET_WITH_WHERE = 9
_FOLLOWED = {
    "Binarizer",
    "ColumnTransformer",
    "FeatureUnion",
    "FrozenEstimator",
    "FunctionTransformer",
    "KBinsDiscretizer",
    "MaxAbsScaler",
    "MinMaxScaler",
    "OneHotEncoder",
    "Pipeline",
    "RobustScaler",
    "SimpleImputer",
    "StandardScaler",
}
"""These only copy values, or their converters round as they do."""


def short_columns(sample: pd.DataFrame) -> list[bool]:
    kinds = [kind.categories.dtype if kind == "category" else kind for kind in sample.dtypes]
    return [getattr(kind, "numpy_dtype", kind) == np.float32 for kind in kinds]


def as_floats(sample: pd.DataFrame) -> pd.DataFrame:
    """The sample in types that can hold a null, and in which a library computes as it does in its own."""
    has_short = any(kind == np.float32 for kind in sample.dtypes)

    def wide_enough(kind: Any) -> Any:
        if not isinstance(kind, np.dtype) or kind.kind not in "biuf":
            return float
        return kind if kind.kind == "f" else np.result_type(kind, np.float32 if has_short else float)

    return sample.astype({name: wide_enough(kind) for name, kind in sample.dtypes.items()})


def round_columns(graph: Any, are_short: list[bool]) -> None:
    """Rounds those columns of a row of doubles to 32 bits, before anything reads them."""
    from onnx import TensorProto, helper, numpy_helper

    body = graph.graph
    if not any(are_short) or body.input[0].type.tensor_type.elem_type != TensorProto.DOUBLE:
        return
    row = body.input[0].name
    for node in body.node:
        node.input[:] = ["furrow_row" if name == row else name for name in node.input]
    body.initializer.append(numpy_helper.from_array(np.array(are_short), "furrow_are_short"))
    for node in [
        helper.make_node("Where", ["furrow_are_short", "furrow_rounded", row], ["furrow_row"]),
        helper.make_node("Cast", ["furrow_short"], ["furrow_rounded"], to=TensorProto.DOUBLE),
        helper.make_node("Cast", [row], ["furrow_short"], to=TensorProto.FLOAT),
    ]:
        body.node.insert(0, node)
    require_opset(graph, _OPSET_WITH_WHERE)


def widened_integers(
    model: Any, sample: pd.DataFrame, run: Callable[[Any, pd.DataFrame], object]
) -> list[str]:
    """The small integers that must not become 32-bit floats, as `as_floats` would make them.

    scikit-learn converts them to doubles, unless one transformer gets them together with such floats.
    """

    def in_doubles(rows: pd.DataFrame) -> list[bool]:
        marked = traced(model, lambda twin: run(twin, rows))
        return [getattr(part, _MARK, None) == np.float64 for part in parts(marked)]

    small = [
        str(name)
        for name, kind in as_floats(sample).dtypes.items()
        if kind == np.float32 and sample[name].dtype != kind
    ]
    own = in_doubles(sample) if small else []
    if not any(own):
        return []
    return [name for name in small if np.greater(own, in_doubles(sample.astype({name: np.float32}))).any()]


def traced(model: Any, run: Callable[[Any], object]) -> Any:
    """A copy in which each transformer is marked with the type that it gave during `run`."""
    from joblib import parallel_config

    marked = copy.deepcopy(model)
    transformers = {id(part): part for part in parts(marked) if hasattr(part, "transform")}.values()
    for part in transformers:
        part.transform = _marking(part, part.transform)
    with parallel_config(backend="sequential"):
        run(marked)
    for part in transformers:
        del part.transform
    return marked


def _marking(part: Any, transform: Callable[..., Any]) -> Callable[..., Any]:
    def mark(*arguments: Any, **options: Any) -> Any:
        result = transform(*arguments, **options)
        kind = result.dtype if hasattr(result, "dtype") else np.asarray(result).dtype
        setattr(part, _MARK, kind)
        return result

    return mark


def is_short(transformer: Any) -> bool:
    return bool(getattr(transformer, _MARK, None) == np.float32)


def require_followed(transformers: Any) -> None:
    """Before a tree or a bin, one rounding too few can change a score by any amount."""
    for part in parts(transformers):
        name = type(part).__name__
        if is_short(part) and name not in _FOLLOWED and not hasattr(part, "get_support"):
            raise ValueError(
                f"with trees or bins, a {name} that computes in 32-bit floats would be served with other"
                " scores; train on the 64-bit floats that training_set gives"
            )


def require_exact(transformers: Any) -> None:
    """A threshold in doubles may be a training value, so even its last bit decides a branch."""
    for part in parts(transformers):
        name = type(part).__name__
        multiplies_once = name == "PolynomialFeatures" and part.powers_.sum(axis=1).max() <= 2
        if not (
            name in _FOLLOWED or name == "TargetEncoder" or multiplies_once or hasattr(part, "get_support")
        ) and hasattr(part, _MARK):
            raise ValueError(
                f"before HistGradientBoosting, LightGBM or bins, a {name} would be served with other scores;"
                " compute its columns as derived features, or use XGBoost or a forest"
            )
