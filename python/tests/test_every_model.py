"""Each kind of model that `register` takes scores unseen rows as the fitted one does.

The sample is a few of the training rows, with no nulls and no unlisted category.
FURROW_SEEDS=N runs more seeds, from FURROW_FIRST_SEED on.
"""

import itertools
import warnings
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import SEEDS
from lightgbm import LGBMClassifier, LGBMRegressor
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.decomposition import PCA
from sklearn.ensemble import (
    BaggingClassifier,
    BaggingRegressor,
    ExtraTreesClassifier,
    GradientBoostingClassifier,
    HistGradientBoostingClassifier,
    RandomForestClassifier,
    RandomForestRegressor,
    VotingClassifier,
)
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression, LogisticRegression, SGDClassifier
from sklearn.pipeline import make_pipeline, make_union
from sklearn.preprocessing import (
    Binarizer,
    KBinsDiscretizer,
    MaxAbsScaler,
    MinMaxScaler,
    OneHotEncoder,
    PolynomialFeatures,
    RobustScaler,
    StandardScaler,
    TargetEncoder,
)
from sklearn.svm import SVC, LinearSVC
from sklearn.tree import DecisionTreeClassifier, DecisionTreeRegressor
from xgboost import XGBClassifier, XGBRegressor

import furrow

HOMES = ["own", "rent"]
NUMBERS = ["used", "burden", "grade"]
FEATURES: dict[str, Any] = {name: f"applicants@v1:{name}" for name in NUMBERS} | {
    "home": {"ref": "applicants@v1:home", "categories": HOMES}
}
TRAINED, UNSEEN = 600, 900
TYPES = {
    "doubles": {},
    "floats": dict.fromkeys(FEATURES, "float32"),
    "mixed": {"used": "float32", "grade": "float32"},
}
_keys = itertools.count(0, TRAINED + UNSEEN)
_names = (f"kind{number}" for number in itertools.count())


def tree() -> Any:
    return DecisionTreeClassifier(random_state=0)


def forest() -> Any:
    return RandomForestClassifier(5, max_depth=6, random_state=0)


def histogram() -> Any:
    return HistGradientBoostingClassifier(max_iter=10)


def xgboost() -> Any:
    return XGBClassifier(n_estimators=10, n_jobs=1)


def lightgbm() -> Any:
    return LGBMClassifier(n_estimators=10, n_jobs=1, verbose=-1)


def filled(*steps: Any) -> Any:
    return make_pipeline(SimpleImputer(), *steps)


def encoded(encoder: Any, last: Any) -> Any:
    columns = make_column_transformer(
        (encoder, ["grade", "home"]), remainder=filled(StandardScaler()), sparse_threshold=0
    )
    return make_pipeline(columns, last)


def sigmoid(model: Any) -> Any:
    return CalibratedClassifierCV(model, cv=2)


KINDS: dict[str, Callable[[], Any]] = {
    "tree": tree,
    "forest": forest,
    "extra trees": lambda: ExtraTreesClassifier(5, max_depth=6, random_state=0),
    "histogram": histogram,
    "xgboost": xgboost,
    "lightgbm": lightgbm,
    "gradient": lambda: filled(GradientBoostingClassifier(n_estimators=10, random_state=0)),
    "bagging": lambda: BaggingClassifier(tree(), 3, random_state=0),
    "voting": lambda: VotingClassifier(
        [("tree", tree()), ("forest", forest())], voting="soft", flatten_transform=False
    ),
    "logistic": lambda: filled(StandardScaler(), LogisticRegression()),
    "standard scaler": lambda: filled(StandardScaler(), xgboost()),
    "min-max scaler": lambda: make_pipeline(MinMaxScaler(clip=True), xgboost()),
    "robust scaler": lambda: make_pipeline(RobustScaler(), histogram()),
    "max-abs scaler": lambda: make_pipeline(MaxAbsScaler(), tree()),
    "imputed columns": lambda: filled(
        make_column_transformer((StandardScaler(), [0, 1]), remainder="passthrough"), forest()
    ),
    "imputed boosted columns": lambda: filled(
        make_column_transformer((MinMaxScaler(), [2, 0]), remainder="passthrough"), xgboost()
    ),
    "bins": lambda: filled(KBinsDiscretizer(10), LogisticRegression()),
    "threshold": lambda: filled(Binarizer(threshold=0.3), LogisticRegression()),
    "one-hot tree": lambda: encoded(OneHotEncoder(handle_unknown="ignore"), tree()),
    "one-hot boosted": lambda: encoded(OneHotEncoder(handle_unknown="ignore", drop="first"), lightgbm()),
    "strict one-hot": lambda: encoded(OneHotEncoder(), LogisticRegression()),
    "targets": lambda: encoded(TargetEncoder(), forest()),
    "calibrated pipeline": lambda: sigmoid(filled(StandardScaler(), LogisticRegression())),
    "calibrated margins": lambda: sigmoid(filled(LinearSVC())),
    "calibrated kernel": lambda: filled(StandardScaler(), sigmoid(SVC())),
    "calibrated hinge": lambda: filled(StandardScaler(), sigmoid(SGDClassifier(random_state=0))),
    "calibrated forest": lambda: sigmoid(forest()),
    "calibrated gradient": lambda: sigmoid(filled(GradientBoostingClassifier(n_estimators=10))),
    "calibrated xgboost": lambda: sigmoid(make_pipeline(StandardScaler(), xgboost())),
    "calibrated last": lambda: filled(StandardScaler(), sigmoid(forest())),
    "linear loss": lambda: filled(LinearRegression()),
    "forest loss": lambda: RandomForestRegressor(5, max_depth=6, random_state=0),
    "bagging loss": lambda: BaggingRegressor(DecisionTreeRegressor(max_depth=6), 3, random_state=0),
    "xgboost loss": lambda: XGBRegressor(n_estimators=50, n_jobs=1),
    "lightgbm loss": lambda: LGBMRegressor(n_estimators=20, n_jobs=1, verbose=-1),
}


@pytest.fixture(scope="module", params=list(itertools.product(SEEDS, TYPES)), ids=str)
def rows(client: furrow.Client, request: pytest.FixtureRequest) -> pd.DataFrame:
    """Stored rows by their keys, as a model gets them, and with an outcome."""
    seed, types = request.param
    chance, count = np.random.default_rng(seed), TRAINED + UNSEEN
    frame = pd.DataFrame(
        {
            "used": chance.random(count).round(3),
            "burden": chance.lognormal(0, 1, count).round(2),
            "grade": chance.choice([0.1, 0.3, 2, np.nan], count),
            "home": chance.choice([*HOMES, "boat"], count),
        },
        index=next(_keys) + np.arange(count),
    )
    risk = 0.5 * frame["used"] + 0.2 * frame["grade"].isna() + 0.3 * (frame["home"] == "boat")
    frame.loc[chance.random(count) < 0.1, "used"] = np.nan
    frame.loc[(chance.random(count) < 0.1) & (np.arange(count) >= TRAINED), "burden"] = np.nan
    numbers = frame.assign(home=frame["home"].map({"own": 0, "rent": 1})).astype(TYPES[types])

    view = {"name": "applicants", "version": 1, "team": "risk", "entity": "person", "time": "at"}
    stream = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    columns = dict.fromkeys(NUMBERS, "double") | {"home": "string"}
    client.apply({"views": [view | stream | {"features": columns}]})
    yesterday = datetime.now(UTC) - timedelta(days=1)
    client.ingest("applicants@v1", numbers.assign(home=frame["home"], person=frame.index, at=yesterday))
    return numbers.assign(bad=(chance.random(count) < risk).astype(int))


@pytest.mark.parametrize("kind", KINDS)
def test_unseen_rows_get_the_librarys_scores(client: furrow.Client, rows: pd.DataFrame, kind: str) -> None:
    values, is_loss = rows[list(FEATURES)], kind.endswith("loss")
    outcome = rows["bad"] * (40_000 * rows["used"].fillna(1).astype(float) if is_loss else 1)
    with warnings.catch_warnings(action="ignore"):
        model = KINDS[kind]().fit(values[:TRAINED], outcome[:TRAINED])
        own = model.predict(values) if is_loss else model.predict_proba(values)[:, 1]
        # A loss near zero is the hardest to verify, so that sample is whole.
        sample = values[:TRAINED] if is_loss else values.dropna()[:2]
        name = next(_names)
        client.register(name, model, team="risk", features=FEATURES, sample=sample)

    served = client.score_set(pd.DataFrame({"person": rows.index}), model=name, version=1)

    np.testing.assert_allclose(served.to_pandas()["score"], own, atol=1e-5 * outcome.max())


@pytest.mark.parametrize("scaled", [["age", "late"], ["used", "age"], ["late", "age", "is_new"]], ids=str)
def test_small_integers_beside_floats_are_scaled_as_the_library_scales_them(
    client: furrow.Client, scaled: list[str]
) -> None:
    chance, count = np.random.default_rng(1), TRAINED + UNSEEN
    values = pd.DataFrame(
        {
            "used": chance.random(count).astype(np.float32),
            "age": chance.integers(18, 80, count).astype(np.int8),
            "late": chance.integers(0, 12, count).astype(np.int16),
            "is_new": chance.random(count) < 0.3,
        }
    )
    bad = chance.random(count) < 0.3 * (values["used"] + (values["age"] % 7 < 3)) + values["late"] / 30
    name, keys = next(_names), pd.DataFrame({"person": values.index})
    view = {"name": name, "version": 1, "team": "risk", "entity": "person", "time": "at"}
    stream = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    types = {"used": "double", "age": "long", "late": "long", "is_new": "boolean"}
    client.apply({"views": [view | stream | {"features": types}]})
    client.ingest(f"{name}@v1", values.join(keys).assign(at=datetime.now(UTC) - timedelta(days=1)))
    scaler = make_column_transformer((StandardScaler(), scaled), remainder="passthrough")
    model = make_pipeline(scaler, xgboost()).fit(values, bad)

    features = {column: f"{name}@v1:{column}" for column in types}
    client.register(name, model, team="risk", features=features, sample=values)

    served = client.score_set(keys, model=name, version=1).to_pandas()["score"]
    np.testing.assert_allclose(served, model.predict_proba(values)[:, 1], atol=1e-5)


def test_other_arithmetic_in_32_bits_before_a_tree_is_refused(client: furrow.Client) -> None:
    values = pd.DataFrame(np.random.default_rng(0).random((50, 4), np.float32), columns=list(FEATURES))
    model = make_pipeline(PCA(2), tree()).fit(values, values["used"] > 0.5)

    with pytest.raises(ValueError, match=r"PCA .* 32-bit"):
        client.register("short", model, team="risk", features=FEATURES, sample=values)


@pytest.mark.parametrize("step", [PCA(2), PolynomialFeatures(3)], ids=str)
@pytest.mark.parametrize("last", [histogram, lightgbm, KINDS["bins"]])
def test_arithmetic_whose_last_bit_may_take_another_branch_is_refused(
    client: furrow.Client, step: Any, last: Any
) -> None:
    values = pd.DataFrame(np.random.default_rng(0).random((50, 4)), columns=list(FEATURES))
    with warnings.catch_warnings(action="ignore"):
        model = make_pipeline(step, last()).fit(values, values["used"] > 0.5)

    with pytest.raises(ValueError, match=f"a {type(step).__name__} would be served with other scores"):
        client.register("inexact", model, team="risk", features=FEATURES, sample=values)


def binned(other: Any) -> Any:
    return make_column_transformer((KBinsDiscretizer(4), [0]), (other, [1, 2, 3]), sparse_threshold=0)


IN_DOUBLES: dict[str, Callable[[], Any]] = {
    "squares": lambda: filled(PolynomialFeatures(2), histogram()),
    "components beside bins": lambda: filled(binned(PCA(2)), xgboost()),
    "union": lambda: filled(make_union(Binarizer(threshold=0.3), PCA(2)), LogisticRegression()),
    "columns of columns": lambda: filled(binned(StandardScaler()), binned(MinMaxScaler()), lightgbm()),
    "noise that a forest ignores": lambda: encoded(OneHotEncoder(), make_pipeline(PCA(), forest())),
}


@pytest.mark.parametrize("kind", IN_DOUBLES)
def test_exact_arithmetic_in_doubles_is_taken(client: furrow.Client, rows: pd.DataFrame, kind: str) -> None:
    """The cluster registers only what gives the library's score for each row of the sample."""
    values = rows[list(FEATURES)][:TRAINED].astype(float).fillna(5)
    with warnings.catch_warnings(action="ignore"):
        model = IN_DOUBLES[kind]().fit(values, rows["bad"][:TRAINED])

        assert client.register(next(_names), model, team="risk", features=FEATURES, sample=values) == 1


def test_a_component_without_variance_is_refused_before_boosting(client: furrow.Client) -> None:
    values = pd.DataFrame(np.random.default_rng(0).random((50, 4)), columns=list(FEATURES))
    values["home"] = 1 - values["grade"]
    model = make_pipeline(PCA(), xgboost()).fit(values, values["used"] > 0.5)

    with pytest.raises(ValueError, match="n_components=3"):
        client.register("noisy", model, team="risk", features=FEATURES, sample=values)
