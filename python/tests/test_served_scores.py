"""A registered model scores rows outside its sample as its library does."""

import json
from base64 import b64encode
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import mlflow
import numpy as np
import pandas as pd
import pytest
from lightgbm import LGBMClassifier, LGBMRegressor
from sklearn.calibration import CalibratedClassifierCV
from sklearn.compose import make_column_transformer
from sklearn.discriminant_analysis import LinearDiscriminantAnalysis
from sklearn.dummy import DummyClassifier
from sklearn.ensemble import (
    HistGradientBoostingClassifier,
    HistGradientBoostingRegressor,
    IsolationForest,
    RandomForestClassifier,
    VotingClassifier,
)
from sklearn.frozen import FrozenEstimator
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LinearRegression, LogisticRegression, Ridge, RidgeClassifier, SGDClassifier
from sklearn.naive_bayes import BernoulliNB, GaussianNB
from sklearn.neighbors import KNeighborsClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import (
    Binarizer,
    KBinsDiscretizer,
    MaxAbsScaler,
    Normalizer,
    OneHotEncoder,
    OrdinalEncoder,
    PowerTransformer,
    StandardScaler,
    TargetEncoder,
)
from sklearn.svm import SVC, LinearSVC
from sklearn.tree import DecisionTreeClassifier
from xgboost import XGBClassifier, XGBRegressor, XGBRFClassifier

import furrow
from furrow._export import export

FEATURES = {"months": "tenure@v1:months", "debt": "tenure@v1:debt"}
# Training has the even months, so each odd one lies on a threshold. So does, in 32 bits, each debt.
ROWS = pd.DataFrame({"months": np.arange(200.0), "debt": 5_000_000 + 10 * np.arange(200.0)})
SAMPLE = ROWS[::2]
ROWS = ROWS.assign(debt=ROWS["debt"] + 0.01)
LABELS = np.random.default_rng(47).random(len(SAMPLE)) < 0.5


@pytest.fixture(scope="module", autouse=True)
def tenure(client: furrow.Client) -> None:
    view = {"name": "tenure", "version": 1, "team": "risk", "entity": "applicant", "time": "at"}
    stream = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    gate = {"model": "served", "team": "risk", "checks": {"recorded": ["review"]}}
    features = dict.fromkeys(FEATURES, "double")
    client.apply({"views": [view | stream | {"features": features}], "gates": [gate]})
    client.ingest("tenure@v1", ROWS.assign(applicant=ROWS.index, at=datetime.now(UTC) - timedelta(days=1)))


def register(client: furrow.Client, model: object, sample: pd.DataFrame = SAMPLE) -> int:
    return client.register("served", model, team="risk", features=FEATURES, sample=sample)


@pytest.mark.parametrize(
    ("model", "column"),
    [
        (make_pipeline(SimpleImputer(), StandardScaler(), DecisionTreeClassifier(random_state=1)), "months"),
        (LGBMClassifier(n_estimators=5, min_child_samples=2, n_jobs=1, verbose=-1), "debt"),
        (HistGradientBoostingRegressor(max_iter=5, min_samples_leaf=2), "debt"),
    ],
    ids=["scaled tree", "lightgbm", "histogram"],
)
def test_a_value_beside_a_threshold_takes_the_librarys_branch(
    client: furrow.Client, model: Any, column: str
) -> None:
    only = SAMPLE.assign(**{other: 0.0 for other in FEATURES if other != column})
    assert_served_as_its_own(client, model, only)


@pytest.mark.parametrize(
    "cuts",
    [
        # The edge, 5,000,990.1, is in 32 bits the same as the debt just under it.
        [(KBinsDiscretizer(2, encode="ordinal", strategy="uniform"), [1])],
        [(KBinsDiscretizer(2, encode="onehot-dense", strategy="uniform"), [1]), (StandardScaler(), [0])],
        [(Binarizer(threshold=101), [0])],
        [(OneHotEncoder(handle_unknown="ignore", drop="first"), [0]), (KBinsDiscretizer(2), [1])],
    ],
    ids=["numbered bins", "bins and a scaler", "threshold", "bins and categories"],
)
def test_a_value_at_an_edge_falls_in_the_librarys_class(client: furrow.Client, cuts: list[Any]) -> None:
    model = make_pipeline(make_column_transformer(*cuts, sparse_threshold=0), LogisticRegression())
    assert_served_as_its_own(client, model, SAMPLE.assign(debt=SAMPLE["debt"] + 0.1))


@pytest.mark.parametrize("nulls", ["some", "all"])
@pytest.mark.parametrize(
    "last",
    [LogisticRegression(), DecisionTreeClassifier(random_state=1), XGBClassifier(n_estimators=3)],
    ids=["linear", "tree", "boosted"],
)
def test_an_imputer_may_add_and_drop_columns(client: furrow.Client, last: Any, nulls: str) -> None:
    sample = SAMPLE.assign(debt=np.where(LABELS | (nulls == "all"), np.nan, SAMPLE["months"] % 7))
    rows = pd.DataFrame({"months": [4, np.nan, 9], "debt": [np.nan, 3, 5]}, index=[910, 911, 912])
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))
    model = make_pipeline(SimpleImputer(add_indicator=True), StandardScaler(), last)

    assert_served_as_its_own(client, model, sample, rows)


@pytest.mark.parametrize(("code", "first"), [(999_999_999, 14_130), (0.99, 14_140)])
def test_a_code_for_null_that_32_bits_round_is_imputed(
    client: furrow.Client, code: float, first: int
) -> None:
    sample = SAMPLE.assign(debt=np.where(LABELS, code, SAMPLE["months"] % 7))
    rows = pd.DataFrame({"months": 4.0, "debt": [code, 3.0]}, index=[first, first + 1])
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))
    imputer = SimpleImputer(missing_values=code, add_indicator=True)
    model = make_pipeline(imputer, LogisticRegression())

    # It rightly refuses the nulls that earlier tests have asked for.
    assert_served_as_its_own(client, model, sample, rows, accept_refusals=True)


def test_a_naive_bayes_that_has_its_own_threshold_is_refused() -> None:
    with pytest.raises(ValueError, match="put a Binarizer before it"):
        export(BernoulliNB(binarize=0.5).fit(SAMPLE, LABELS.astype(int)), SAMPLE)


def test_a_fraction_among_categories_is_read_as_the_library_reads_it(client: furrow.Client) -> None:
    sample = SAMPLE.assign(debt=7.0 + LABELS)
    rows = pd.DataFrame({"months": 0.0, "debt": [7.5, 8.5]}, index=[900, 901])
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))
    encoder = make_column_transformer((OneHotEncoder(handle_unknown="ignore"), [1]), sparse_threshold=0)
    trees = LGBMClassifier(n_estimators=2, n_jobs=1, verbose=-1)

    assert_served_as_its_own(client, make_pipeline(encoder, LogisticRegression()), sample, rows)
    assert_served_as_its_own(client, trees, sample, rows, categorical_feature=[1])


@pytest.mark.parametrize("unknown", ["ignore", "infrequent_if_exist"])
def test_so_it_is_by_an_encoder_that_found_no_rare_category(client: furrow.Client, unknown: str) -> None:
    sample = pd.DataFrame({"months": 0.0, "debt": np.where(np.arange(100) < 10, 9.0, 7.0 + LABELS)})
    rows = pd.DataFrame({"months": 0.0, "debt": [7, 7.5, 8, 9, 9.5]}, index=range(2_000, 2_005))
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))
    encoder = OneHotEncoder(handle_unknown=unknown, min_frequency=2, drop="first")

    assert_served_as_its_own(client, make_pipeline(encoder, LogisticRegression()), sample, rows)


@pytest.mark.parametrize(
    "steps",
    [
        [OneHotEncoder(), LogisticRegression()],
        [OneHotEncoder(), DecisionTreeClassifier()],
        [OneHotEncoder(sparse_output=False), StandardScaler(), DecisionTreeClassifier()],
        [
            VotingClassifier(
                [("card", make_pipeline(OneHotEncoder(), DecisionTreeClassifier()))],
                voting="soft",
                flatten_transform=False,
            )
        ],
    ],
    ids=["linear", "tree", "in doubles", "ensemble"],
)
def test_a_fraction_gets_no_score_from_an_encoder_that_takes_no_unknown_category(
    client: furrow.Client, steps: list[Any]
) -> None:
    sample = pd.DataFrame({"months": 0.0, "debt": 1.0 * LABELS})
    rows = pd.DataFrame({"months": 0.0, "debt": [1.0, 0.5, -0.5, 2.0]}, index=range(4_000, 4_004))
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))
    # It rightly refuses the unknown categories that earlier tests have asked for.
    assert_served_as_its_own(client, make_pipeline(*steps), sample, rows[:1], accept_refusals=True)

    for applicant in rows.index[1:].tolist():
        with pytest.raises(furrow.FurrowError, match="Unknown Category"):
            client.score("served", applicant)


def test_a_model_need_not_score_a_row_of_zeros(client: furrow.Client) -> None:
    sample = pd.DataFrame({"months": 1.0, "debt": 1.0 + LABELS})
    model = make_pipeline(OneHotEncoder(), LogisticRegression())
    rows = pd.DataFrame({"months": 1.0, "debt": [1.0, 2.0]}, index=range(9_000, 9_002))
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))

    assert_served_as_its_own(client, model, sample, rows, accept_refusals=True)

    graph, _, _ = export(model, sample).checked_on(sample)
    scorer = {"kind": "onnx", "output": "probabilities", "index": 1}
    manifest = {"name": "served", "team": "risk", "features": list(FEATURES.values()), "model": scorer}
    with pytest.raises(furrow.FurrowError, match="show with --verify"):
        client.post("/v1/models", {"text": json.dumps(manifest), "artifact": b64encode(graph).decode()})


def test_an_encoder_that_pools_rare_categories_is_refused(client: furrow.Client) -> None:
    model = make_pipeline(OneHotEncoder(max_categories=3), LogisticRegression())

    with pytest.raises(ValueError, match="rare categories"):
        register(client, model.fit(SAMPLE, LABELS))


def test_large_categories_inside_an_ensemble_are_refused(client: furrow.Client) -> None:
    sample = SAMPLE.assign(months=0.0, debt=2.0**25 * LABELS)
    card = make_pipeline(OneHotEncoder(handle_unknown="ignore"), LogisticRegression())
    model = VotingClassifier([("card", card)], voting="soft", flatten_transform=False)

    with pytest.raises(ValueError, match="large categories"):
        register(client, model.fit(sample, LABELS), sample)


def test_xgboost_keeps_its_thresholds_between_whole_numbers(client: furrow.Client) -> None:
    sample = pd.DataFrame({"months": 0, "debt": 7 + LABELS})
    rows = pd.DataFrame({"months": 0.0, "debt": [7.25, 7.5, 7.75]}, index=range(3_000, 3_003))
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))

    assert_served_as_its_own(
        client, XGBClassifier(n_estimators=2, tree_method="exact", n_jobs=1), sample, rows
    )


@pytest.mark.parametrize(
    "steps",
    [
        [TargetEncoder(), DecisionTreeClassifier(random_state=1)],
        [SimpleImputer(), KBinsDiscretizer(4, encode="ordinal"), TargetEncoder(), LogisticRegression()],
    ],
    ids=["before a tree", "after bins"],
)
def test_a_target_encoder_is_served(client: furrow.Client, steps: list[Any]) -> None:
    sample = SAMPLE.assign(months=(SAMPLE["months"] % 7).replace(6, np.nan), debt=SAMPLE["debt"] % 13)
    assert_served_as_its_own(client, make_pipeline(*steps), sample)


@pytest.mark.parametrize(
    "encoder", [TargetEncoder(), OneHotEncoder(handle_unknown="ignore")], ids=["target", "one-hot"]
)
def test_a_large_category_is_told_from_its_neighbour(client: furrow.Client, encoder: Any) -> None:
    # In 32 bits, the second is the first.
    rows = pd.DataFrame({"months": 0.0, "debt": [2.0**25, 2.0**25 + 1]}, index=[1_000, 1_001])
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))
    sample = SAMPLE.assign(months=0.0, debt=2.0**25 * LABELS)

    assert_served_as_its_own(client, make_pipeline(encoder, LogisticRegression()), sample, rows)


def assert_served_as_its_own(
    client: furrow.Client,
    model: Any,
    sample: pd.DataFrame,
    rows: pd.DataFrame = ROWS,
    *,
    accept_refusals: bool = False,
    **options: Any,
) -> None:
    version = register(client, model.fit(sample, LABELS, **options), sample)

    own = model.predict_proba(rows)[:, 1] if hasattr(model, "predict_proba") else model.predict(rows)
    np.testing.assert_allclose(served(client, version, rows, accept_refusals), own, atol=1e-5)


def served(client: furrow.Client, version: int, rows: pd.DataFrame, accept_refusals: bool = False) -> Any:
    client.record("served", version, "review", passed=True)
    client.promote("served", version, accept_refusals=accept_refusals, reason="each test has rows of its own")

    answer = client.post(
        "/v2/models/served/infer", {"inputs": [{"name": "entity", "data": list(rows.index)}]}
    )
    return answer["outputs"][0]["data"]


@pytest.mark.parametrize(
    "model",
    [
        XGBClassifier(n_estimators=2, enable_categorical=True, n_jobs=1),
        LGBMClassifier(n_estimators=2, n_jobs=1),
    ],
    ids=["xgboost", "lightgbm"],
)
def test_a_model_of_categories_is_refused_whatever_its_sample(client: furrow.Client, model: Any) -> None:
    model.fit(SAMPLE.assign(months=(SAMPLE["months"].astype(int) % 5 + 1).astype("category")), LABELS)

    with pytest.raises(ValueError, match="category column"):
        register(client, model)


def test_a_scaler_that_is_hidden_before_a_tree_is_refused(client: furrow.Client) -> None:
    scaled = make_pipeline(StandardScaler(), DecisionTreeClassifier())
    model = VotingClassifier([("scaled", scaled)], voting="soft", flatten_transform=False)

    with pytest.raises(ValueError, match="first in a Pipeline"):
        register(client, model.fit(SAMPLE, LABELS))


@pytest.mark.parametrize(
    "model",
    [
        CalibratedClassifierCV(HistGradientBoostingClassifier(max_iter=2), cv=2),
        CalibratedClassifierCV(LogisticRegression(), method="isotonic", cv=2),
        make_pipeline(MaxAbsScaler(clip=True), LogisticRegression()),
        make_pipeline(OrdinalEncoder(), LogisticRegression()),
        KNeighborsClassifier(),
        LGBMClassifier(n_estimators=2, zero_as_missing=True, n_jobs=1, verbose=-1),
        make_pipeline(Normalizer(), DecisionTreeClassifier()),
        make_pipeline(Normalizer("max"), LogisticRegression()),
        VotingClassifier(
            [("card", make_pipeline(KBinsDiscretizer(2, encode="ordinal"), LogisticRegression()))],
            voting="soft",
            flatten_transform=False,
        ),
    ],
    ids=[
        "wrapped histogram",
        "isotonic",
        "clipped",
        "ordinal",
        "neighbours",
        "zeros",
        "normalized tree",
        "normalized by the greatest",
        "wrapped bins",
    ],
)
def test_a_part_that_converts_to_other_scores_is_refused(client: furrow.Client, model: Any) -> None:
    with pytest.raises(ValueError, match="would be served with other scores"):
        register(client, model.fit(SAMPLE, LABELS))


def boosted(library: str) -> Any:
    if library == "xgboost":
        return XGBClassifier(n_estimators=5, n_jobs=1)
    return LGBMClassifier(n_estimators=5, min_child_samples=2, n_jobs=1, verbose=-1)


def scaled_by_name() -> Any:
    scaled = make_pipeline(SimpleImputer(), StandardScaler())
    return make_column_transformer((scaled, ["debt"]), remainder="passthrough")


WRAPPERS = {
    "imputer": lambda trees: make_pipeline(SimpleImputer(), trees),
    "frames": lambda trees: make_pipeline(scaled_by_name().set_output(transform="pandas"), trees),
    "categories": lambda trees: make_pipeline(
        make_column_transformer(
            (OneHotEncoder(handle_unknown="ignore"), ["months"]), remainder="passthrough", sparse_threshold=0
        ),
        trees,
    ),
    "sigmoid": lambda trees: CalibratedClassifierCV(trees, cv=2),
    "calibrated pipeline": lambda trees: CalibratedClassifierCV(make_pipeline(scaled_by_name(), trees), cv=2),
    "calibrated last": lambda trees: make_pipeline(StandardScaler(), CalibratedClassifierCV(trees, cv=2)),
    "frozen": lambda trees: CalibratedClassifierCV(FrozenEstimator(trees.fit(SAMPLE, LABELS))),
}


@pytest.mark.parametrize("library", ["xgboost", "lightgbm"])
@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_wrapped_boosted_model_is_served(client: furrow.Client, library: str, wrapper: str) -> None:
    assert_served_as_its_own(client, WRAPPERS[wrapper](boosted(library)), SAMPLE)


@pytest.mark.parametrize(
    "last", [LogisticRegression(), XGBRegressor(n_estimators=3)], ids=["linear", "trees"]
)
def test_columns_may_be_picked_by_name(client: furrow.Client, last: Any) -> None:
    assert_served_as_its_own(client, make_pipeline(scaled_by_name(), last), SAMPLE)


@pytest.mark.parametrize(
    ("model", "advice"),
    [
        (CalibratedClassifierCV(boosted("xgboost"), method="isotonic", cv=2), "sigmoid"),
        (VotingClassifier([("trees", boosted("lightgbm"))], voting="soft"), "last step"),
        (make_pipeline(OneHotEncoder(), boosted("xgboost")), "sparse_output=False"),
    ],
    ids=["isotonic", "ensemble", "sparse"],
)
def test_what_has_no_converter_is_refused_with_advice(client: furrow.Client, model: Any, advice: str) -> None:
    with pytest.raises(ValueError, match=advice):
        register(client, model.fit(SAMPLE, LABELS))


CODED = SAMPLE.assign(months=np.where(LABELS & (SAMPLE["months"] % 3 > 0), -999, SAMPLE["months"]))


@pytest.fixture(scope="module")
def coded_rows(client: furrow.Client) -> pd.DataFrame:
    rows = pd.DataFrame({"months": [-999, np.nan, -998, 3], "debt": 5_000_500.0}, index=range(15_800, 15_804))
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))
    return rows


def with_code() -> XGBClassifier:
    return XGBClassifier(n_estimators=5, n_jobs=1, missing=-999)


@pytest.mark.parametrize(
    "model",
    [with_code(), make_pipeline(Binarizer(threshold=-1), with_code().set_params(missing=0))],
    ids=["alone", "in a pipeline"],
)
def test_xgboosts_code_for_null_is_read_so(
    client: furrow.Client, coded_rows: pd.DataFrame, model: Any
) -> None:
    assert_served_as_its_own(client, model, CODED, coded_rows.dropna(), accept_refusals=True)


@pytest.mark.parametrize("form", ["booster", "file", "mlflow"])
def test_a_form_that_has_forgotten_that_code_must_be_told_it(
    client: furrow.Client, coded_rows: pd.DataFrame, tmp_path: Path, form: str
) -> None:
    model = with_code().fit(CODED, LABELS)
    forgetful: Any = model.get_booster()
    if form == "file":
        model.save_model(tmp_path / "model.json")
        forgetful = XGBClassifier()
        forgetful.load_model(tmp_path / "model.json")
    elif form == "mlflow":
        mlflow.xgboost.save_model(model, forgetful := tmp_path / "model", pip_requirements=[])

    with pytest.raises(ValueError, match="does not say which number"):
        register(client, forgetful, CODED)
    version = client.register("served", forgetful, team="risk", features=FEATURES, sample=CODED, missing=-999)

    own = model.predict_proba(coded_rows)[:, 1]
    np.testing.assert_allclose(served(client, version, coded_rows, accept_refusals=True), own, atol=1e-5)


@pytest.mark.parametrize("code", [0, 27.5, 255])
@pytest.mark.parametrize("has_nulls", [False, True])
def test_an_unusual_code_is_asked_about_too(client: furrow.Client, code: float, has_nulls: bool) -> None:
    random = np.random.default_rng(1)
    months = random.integers(1, 60, len(SAMPLE)).astype(float)
    is_coded = random.random(len(SAMPLE)) < 0.3
    rows = SAMPLE.assign(months=np.where(is_coded, code, months))
    if has_nulls:
        rows.loc[rows.index[0], "months"] = np.nan
    model = XGBClassifier(n_estimators=5, n_jobs=1, missing=code).fit(
        rows, is_coded | (months < 10) ^ (code <= 0)
    )
    assert np.any(model.get_booster().inplace_predict(rows) != model.predict_proba(rows)[:, 1])

    with pytest.raises(ValueError, match="does not say which number"):
        register(client, model.get_booster(), rows)


def test_a_booster_is_asked_even_if_its_code_looks_like_any_value(client: furrow.Client) -> None:
    booster = XGBClassifier(n_estimators=5, n_jobs=1, missing=50).fit(SAMPLE, LABELS).get_booster()

    with pytest.raises(ValueError, match=r"pass missing=np\.nan if"):
        register(client, booster)


def stopping_early() -> XGBClassifier:
    class Stopping(XGBClassifier):
        def fit(self, rows: Any, labels: Any) -> Any:  # type: ignore[override]
            return super().fit(rows, labels, eval_set=[(rows, 1 - labels)], verbose=False)

    return Stopping(n_estimators=9, n_jobs=1, num_parallel_tree=2, early_stopping_rounds=3)


def voters() -> list[tuple[str, Any]]:
    return [("line", LogisticRegression()), ("none", "drop"), ("bayes", GaussianNB())]


@pytest.mark.parametrize(
    "model",
    [
        LinearDiscriminantAnalysis(),
        make_pipeline(KBinsDiscretizer(3, encode="ordinal"), LinearDiscriminantAnalysis()),
        CalibratedClassifierCV(LinearDiscriminantAnalysis(), cv=2),
        XGBRegressor(n_estimators=5, n_jobs=1, objective="reg:logistic"),
        XGBRegressor(n_estimators=5, n_jobs=1, objective="reg:logistic", missing=3),
        XGBRegressor(n_estimators=5, n_jobs=1, objective="binary:logistic"),
        XGBRegressor(n_estimators=5, n_jobs=1, objective="count:poisson", num_parallel_tree=2),
        XGBClassifier(n_estimators=5, n_jobs=1, num_parallel_tree=3, subsample=0.7),
        XGBRFClassifier(n_estimators=5, n_jobs=1),
        stopping_early(),
        LGBMRegressor(n_estimators=5, n_jobs=1, verbose=-1, objective="cross_entropy"),
        LGBMRegressor(n_estimators=5, n_jobs=1, verbose=-1, objective="cross_entropy_lambda"),
        LGBMClassifier(n_estimators=5, n_jobs=1, verbose=-1, objective="cross_entropy"),
        make_pipeline(PowerTransformer(), XGBClassifier(n_estimators=5, n_jobs=1)),
        make_pipeline(StandardScaler(), PowerTransformer(), LogisticRegression()),
        make_pipeline(PowerTransformer("box-cox"), RandomForestClassifier(3, random_state=1)),
        VotingClassifier(voters(), voting="soft", weights=[2, 5, 1]),
    ],
    ids=lambda model: type(model).__name__,
)
def test_a_usual_credit_model_is_served(client: furrow.Client, model: Any) -> None:
    rows = pd.DataFrame({"months": np.arange(200.0) + 1, "debt": np.arange(200.0) % 7 + 1})
    rows.index += 31_000
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))

    assert_served_as_its_own(client, model, rows[::2], rows, accept_refusals=True)


@pytest.mark.parametrize(
    "last", [Ridge(), GaussianNB(), LogisticRegression(), DecisionTreeClassifier()], ids=str
)
def test_a_target_encoder_may_have_learnt_a_null(client: furrow.Client, last: Any) -> None:
    sample = SAMPLE.assign(months=SAMPLE["months"] % 3, debt=np.where(LABELS, np.nan, SAMPLE["months"] % 4))
    sample.iloc[:10, 1] = np.nan
    rows = pd.DataFrame({"months": [0, np.nan, 9], "debt": [np.nan, 2, 5]}, index=[920, 921, 922])
    client.ingest("tenure@v1", rows.assign(applicant=rows.index, at=datetime.now(UTC) - timedelta(days=1)))

    assert_served_as_its_own(client, make_pipeline(TargetEncoder(), last), sample, rows, accept_refusals=True)


@pytest.mark.parametrize(
    "model",
    [
        XGBClassifier(n_estimators=8, n_jobs=1, booster="dart", rate_drop=0.5, one_drop=True),
        LGBMClassifier(n_estimators=5, boosting_type="rf", subsample=0.7, subsample_freq=1, n_jobs=1),
        LGBMRegressor(n_estimators=5, boosting_type="rf", subsample=0.7, subsample_freq=1, n_jobs=1),
    ],
    ids=["dart", "forest", "forest of numbers"],
)
def test_trees_are_weighed_as_their_library_weighs_them(client: furrow.Client, model: Any) -> None:
    assert_served_as_its_own(client, model, SAMPLE, accept_refusals=True)


@pytest.mark.parametrize(
    "last", [LinearSVC(), SVC(), SGDClassifier(random_state=1), RidgeClassifier()], ids=str
)
def test_a_classifier_without_probabilities_gives_its_margin(client: furrow.Client, last: Any) -> None:
    sample = SAMPLE.assign(debt=SAMPLE["months"] % 7)
    model = make_pipeline(make_column_transformer((StandardScaler(), ["months"])), last).fit(sample, LABELS)

    scores = served(client, register(client, model, sample), ROWS, accept_refusals=True)

    np.testing.assert_allclose(scores, model.decision_function(ROWS), atol=1e-4)


@pytest.mark.parametrize("trees", [10, 20, 25, 30])
def test_a_forest_that_is_sure_gives_no_more_than_one(client: furrow.Client, trees: int) -> None:
    forest = RandomForestClassifier(trees, random_state=1).fit(SAMPLE, SAMPLE["months"] > 100)

    scores = served(client, register(client, forest), ROWS, accept_refusals=True)

    assert 1 - 1e-6 < max(scores) <= 1


@pytest.mark.parametrize(
    ("model", "cause"),
    [
        (IsolationForest(n_estimators=2), "neither a regressor nor a classifier"),
        (VotingClassifier([("tree", DecisionTreeClassifier())]), "with probabilities or a decision function"),
        (XGBRegressor(n_estimators=2, booster="gblinear"), "gblinear"),
        (LGBMRegressor(n_estimators=2, linear_tree=True, n_jobs=1), "linear_tree"),
        (DummyClassifier(), "can't be converted to ONNX"),
    ],
    ids=["outliers", "hard votes", "gblinear", "linear leaves", "no converter"],
)
def test_a_model_that_is_not_served_hears_its_own_cause(
    client: furrow.Client, model: Any, cause: str
) -> None:
    with pytest.raises(ValueError, match=cause):
        register(client, model.fit(SAMPLE, LABELS))


def test_an_mlflow_signature_in_another_order_is_refused(client: furrow.Client, tmp_path: Path) -> None:
    swapped = SAMPLE[["debt", "months"]]
    model = LinearRegression().fit(swapped.to_numpy(), LABELS)
    signature = mlflow.models.infer_signature(swapped)
    mlflow.sklearn.save_model(model, tmp_path / "model", signature=signature, pip_requirements=[])

    with pytest.raises(ValueError, match="but the manifest has"):
        register(client, tmp_path / "model")


def test_every_row_of_a_large_sample_is_verified_and_one_version_is_made(client: furrow.Client) -> None:
    model = LinearRegression().fit(SAMPLE, LABELS)
    model.coef_, model.intercept_ = np.array([1.0, -1.0]), 0.0
    sample = pd.DataFrame({"months": np.arange(17_000.0), "debt": 1.0})
    before = register(client, model, sample[:5])
    assert register(client, model, sample) == before + 1

    sample.loc[1] = [2.0**30 + 1, 2.0**30]  # 32-bit floats lose the difference.
    with pytest.raises(furrow.FurrowError, match="1 of"):
        register(client, model, sample)


def test_a_feature_may_be_tried_before_it_is_applied(client: furrow.Client) -> None:
    view = {"name": "tried", "version": 1, "team": "risk", "uses": FEATURES}
    draft = {"views": [view | {"features": {"years": {"expr": "months / 12"}}}]}
    now = client.post("/v1/training-sets", {"features": [FEATURES["months"]]})["snapshot"]
    labels = pd.DataFrame({"applicant": [6, 24], "event_time": now})

    tried = client.training_set(labels, {"years": "tried@v1:years"}, definitions=draft)

    assert tried.table["years"].to_pylist() == [0.5, 2]
