import runpy
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import lightgbm
import mlflow.sklearn
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import xgboost
from conftest import Node
from sklearn.ensemble import RandomForestRegressor
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline

import furrow

NOW = datetime.now(UTC)
DAY = timedelta(days=1)
FEATURES = {
    "ratio": "bureau@v1:ratio",
    "grade": "bureau@v1:grade",
    "debt": "bureau@v1:debt",
    "owns": "bureau@v1:owns",
}
COLUMNS = list(FEATURES)


@pytest.fixture(scope="module")
def rows(client: furrow.Client) -> pd.DataFrame:
    """A training set with a null in every column."""
    view = {
        "name": "bureau",
        "version": 1,
        "team": "risk",
        "entity": "borrower",
        "time": "at",
        "feed": "stream",
        "watermark": "caught_up",
        "complete_from": "2020-01-01T00:00:00Z",
        "features": {"ratio": "double", "grade": "long", "debt": "decimal(2)", "owns": "boolean"},
    }
    client.apply({"views": [view]})
    random = np.random.default_rng(1)
    stored = pd.DataFrame(
        {
            "borrower": np.arange(400),
            "at": NOW - DAY,
            "ratio": np.where(random.random(400) < 0.1, np.nan, random.random(400)),
            "grade": random.integers(300, 850, 400),
            "debt": [Decimal(int(cents)) / 100 for cents in random.integers(0, 10**6, 400)],
            "owns": random.random(400) < 0.5,
        }
    )
    accepted = client.ingest("bureau@v1", stored)
    labels = pd.DataFrame({"borrower": np.arange(420), "event_time": accepted})
    built = client.training_set(labels, FEATURES).to_pandas()
    np.testing.assert_array_equal(built["ratio"][:400], stored["ratio"])
    return built.assign(label=(built["grade"].fillna(0) + 300 * built["ratio"].fillna(1) < 700).astype(int))


def test_the_example_serves_the_scores_of_its_notebook(client: furrow.Client) -> None:
    example = runpy.run_path(str(Path(__file__).parents[1] / "examples" / "champion.py"))

    assert example["main"](client) < 1e-6


def serve(
    client: furrow.Client, name: str, model: object, rows: pd.DataFrame, **options: float
) -> list[float | None]:
    client.apply({"gates": [{"model": name, "team": "risk", "checks": {"recorded": ["review"]}}]})
    version = client.register(name, model, team="risk", features=FEATURES, sample=rows, **options)
    client.record(name, version, "review", passed=True)
    client.promote(name, version)
    return [client.score(name, borrower).score for borrower in rows["borrower"][-60:]]


@pytest.mark.parametrize(
    "model",
    [
        xgboost.XGBClassifier(n_estimators=10, n_jobs=1),
        lightgbm.LGBMClassifier(n_estimators=10, n_jobs=1, verbose=-1),
        make_pipeline(SimpleImputer(), LogisticRegression(max_iter=1_000)),
        xgboost.XGBRegressor(n_estimators=10, n_jobs=1),
        make_pipeline(SimpleImputer(), RandomForestRegressor(5, random_state=0)),
    ],
    ids=lambda model: type(model).__name__,
)
def test_each_library_is_served_as_it_predicts(client: furrow.Client, rows: pd.DataFrame, model) -> None:
    model.fit(rows[COLUMNS], rows["label"])
    last = rows[COLUMNS][-60:]
    own = model.predict_proba(last)[:, 1] if hasattr(model, "predict_proba") else model.predict(last)

    np.testing.assert_allclose(serve(client, "library", model, rows), own, atol=1e-5)


def test_boosters_are_served_too(client: furrow.Client, rows: pd.DataFrame) -> None:
    features, label = rows[COLUMNS], rows["label"]
    light = lightgbm.train(
        {"objective": "binary", "verbose": -1, "num_threads": 1}, lightgbm.Dataset(features, label), 5
    )
    extreme = xgboost.train(
        {"objective": "binary:logistic", "nthread": 1}, xgboost.DMatrix(features, label), 5
    )

    np.testing.assert_allclose(
        serve(client, "booster", light, rows), light.predict(features[-60:]), atol=1e-5
    )
    np.testing.assert_allclose(
        serve(client, "booster", extreme, rows, missing=np.nan),
        extreme.inplace_predict(features[-60:]),
        atol=1e-5,
    )


def test_an_mlflow_folder_is_registered(client: furrow.Client, rows: pd.DataFrame, tmp_path: Path) -> None:
    model = make_pipeline(SimpleImputer(), LogisticRegression(max_iter=1_000)).fit(
        rows[COLUMNS], rows["label"]
    )
    mlflow.sklearn.save_model(model, tmp_path / "model", pip_requirements=[], serialization_format="pickle")

    served = serve(client, "tracked", tmp_path / "model", rows)

    np.testing.assert_allclose(served, model.predict_proba(rows[COLUMNS][-60:])[:, 1], atol=1e-5)


def test_swapped_columns_are_refused(client: furrow.Client, rows: pd.DataFrame) -> None:
    model = xgboost.XGBClassifier(n_estimators=2, n_jobs=1).fit(rows[COLUMNS[::-1]], rows["label"])

    with pytest.raises(ValueError, match="was trained on"):
        client.register("swapped", model, team="risk", features=FEATURES, sample=rows)


def test_a_refused_promotion_has_its_reasons(client: furrow.Client, rows: pd.DataFrame) -> None:
    model = xgboost.XGBClassifier(n_estimators=2, n_jobs=1).fit(rows[COLUMNS], rows["label"])
    version = client.register("ungated", model, team="risk", features=FEATURES, sample=rows)

    with pytest.raises(furrow.FurrowError) as refusal:
        client.promote("ungated", version)

    assert refusal.value.code == "refused"
    assert "has no gate" in refusal.value.reasons[0]


@pytest.mark.usefixtures("rows")
def test_a_promotion_that_would_refuse_callers_must_be_accepted(client: furrow.Client) -> None:
    asked = {"name": "asked", "version": 1, "team": "risk", "inputs": {"term": "long"}}
    gate = {"model": "needy", "team": "risk", "checks": {"recorded": ["review"]}}
    client.apply({"views": [asked | {"features": {"months": {"expr": "term"}}}], "gates": [gate]})
    for version, feature in enumerate(["bureau@v1:grade", "asked@v1:months"], 1):
        model = "{kind: linear, weights: [1], missing: 0}"
        text = f"{{name: needy, team: risk, features: ['{feature}'], model: {model}}}"
        client.post("/v1/models", {"text": text})
        client.record("needy", version, "review", passed=True)
    client.promote("needy", 1)
    client.score("needy", 1)

    with pytest.raises(furrow.FurrowError) as refusal:
        client.promote("needy", 2)
    tried = client.promote("needy", 2, accept_refusals=True, reason="one deploy", dry_run=True)

    assert "lacks 'term'" in refusal.value.reasons[0]
    assert "lacks 'term'" in tried.warnings[0]
    assert client.score("needy", 1).version == 1


@pytest.mark.usefixtures("rows")
def test_a_patch_changes_now_and_not_then(client: furrow.Client) -> None:
    row = {"borrower": [9_000], "at": [NOW - 3 * DAY], "ratio": [None], "debt": [None], "owns": [None]}
    loaded = client.load("bureau@v1", pa.table(row | {"grade": [1]}), NOW - 4 * DAY, NOW - 2 * DAY)
    tried = client.patch("bureau@v1", pd.DataFrame(row | {"grade": [3]}), dry_run=True)
    client.patch("bureau@v1", pd.DataFrame(row | {"grade": [2]}))

    assert (loaded.added, tried.changed, tried.accepted_at) == (1, 1, None)
    present = client.read(9_000, ["bureau@v1:grade"])["bureau@v1:grade"]
    assert (present.value, present.lag_ms is not None) == (2, True)
    assert client.read(9_000, ["bureau@v1:grade"], as_of=loaded.accepted_at)["bureau@v1:grade"].value == 1


@pytest.mark.usefixtures("rows")
def test_a_bad_row_is_named_and_its_load_abandoned(client: furrow.Client) -> None:
    bad = pd.DataFrame({"borrower": [1, 2], "at": NOW - DAY, "debt": [1.25, 0.125]})

    with pytest.raises(furrow.FurrowError, match=r"row 2.*debt"):
        client.patch("bureau@v1", bad.assign(ratio=None, grade=None, owns=None))

    assert client.get("/v1/loads")["loads"][0]["status"] == "abandoned"


def test_a_first_promotion_says_that_nothing_came_before(client: furrow.Client, rows: pd.DataFrame) -> None:
    model = xgboost.XGBRegressor(n_estimators=2, n_jobs=1).fit(rows[COLUMNS], rows["label"])
    serve(client, "first", model, rows)

    assert client.post("/v1/models/first/promote", {"version": 1, "alias": "canary"})["previous"] is None


@pytest.mark.usefixtures("rows")
def test_a_misspelt_column_is_reported(client: furrow.Client) -> None:
    misspelt = pd.DataFrame({"borrower": [9_001], "at": NOW - DAY, "grad": [1]})

    for write in (client.ingest, client.patch):
        with pytest.raises(furrow.FurrowError, match="does not name 'grade'"):
            write("bureau@v1", misspelt.assign(ratio=None, debt=None, owns=None))
    with pytest.warns(UserWarning, match="grad"):
        client.patch("bureau@v1", misspelt.assign(ratio=None, grade=1, debt=None, owns=None))


def test_boolean_labels_do_for_lightgbm(client: furrow.Client, rows: pd.DataFrame) -> None:
    model = lightgbm.LGBMClassifier(n_estimators=5, n_jobs=1, verbose=-1)
    own = model.fit(rows[COLUMNS], rows["label"] == 1).predict_proba(rows[COLUMNS][-60:])[:, 1]

    np.testing.assert_allclose(serve(client, "boolean", model, rows), own, atol=1e-5)


@pytest.mark.usefixtures("rows")
def test_finishing_no_upgrade_leaves_the_level(client: furrow.Client) -> None:
    level = client.get("/v1/status")["level"]
    assert client.finish_upgrade() == level >= 4


@pytest.mark.usefixtures("rows")
def test_a_split_returns_once_it_is_done(client: furrow.Client) -> None:
    more = client.get("/v1/shards")["shards"] + 1
    assert client.split_shards(more) == more


def test_the_reason_for_a_patch_is_audited(client: furrow.Client) -> None:
    correction = pd.DataFrame(
        {"borrower": [9_002], "at": NOW - DAY} | dict.fromkeys(["ratio", "grade", "debt", "owns"])
    )
    client.patch("bureau@v1", correction, reason="dispute 17")

    assert "dispute 17" in [entry.get("reason") for entry in client.get("/v1/audit")["entries"]]


def test_a_durable_decision_can_be_explained_at_once(client: furrow.Client, rows: pd.DataFrame) -> None:
    model = xgboost.XGBRegressor(n_estimators=2, n_jobs=1).fit(rows[COLUMNS], rows["label"])
    serve(client, "durable", model, rows)

    answer = client.score("durable", 7, durable=True)

    assert client.get(f"/v1/decisions/{answer.decision_id}")["decision"]["score"] == answer.score


def test_a_job_can_say_that_it_is_no_live_traffic(client: furrow.Client, rows: pd.DataFrame) -> None:
    serve(
        client, "job", xgboost.XGBRegressor(n_estimators=2, n_jobs=1).fit(rows[COLUMNS], rows["label"]), rows
    )

    ids = [client.score("job", 7, durable=True, batch=batch).decision_id for batch in (False, True)]

    assert [client.get(f"/v1/decisions/{one}")["decision"]["live"] for one in ids] == [True, False]


def test_a_restricted_read_is_listed(client: furrow.Client) -> None:
    view = {"name": "ids", "version": 1, "team": "kyc", "entity": "person", "time": "at", "readers": []}
    client.apply({"views": [view | {"features": {"ssn": "string"}}]})
    labels = pd.DataFrame({"person": range(2_500), "event_time": pd.Timestamp("2020-01-01", tz="UTC")})
    client.import_history(
        "ids@v1",
        labels.rename(columns={"event_time": "at"}).assign(ssn="x"),
        "2019-01-01T00:00:00Z",
        "2021-01-01T00:00:00Z",
        available_after="0s",
    )
    client.training_set(labels, ["ids@v1:ssn"])
    listed = [entry["entity"] for entry in client.disclosures(target="ids@v1")]
    assert sorted(map(int, listed)) == list(range(2_500))


def test_a_canary_takes_some_keys_and_a_withdrawal_all(client: furrow.Client, rows: pd.DataFrame) -> None:
    model = xgboost.XGBRegressor(n_estimators=2, n_jobs=1).fit(rows[COLUMNS], rows["label"])
    serve(client, "tried", model, rows)
    serve(client, "tried", model, rows)
    assert client.promote("tried", 1, share=0.5).share == 0.5
    assert {client.score("tried", key).version for key in range(30)} == {1, 2}
    assert client.withdraw("tried", alias="champion").previous == 2
    with pytest.raises(furrow.FurrowError, match="withdrawn"):
        client.score("tried", 1)


def test_a_token_may_end_as_a_file_does(node: Node) -> None:
    with furrow.Client(node.url, node.token + "\r\n") as client:
        assert client.get("/v1/whoami")["name"] == "admin"


@pytest.mark.parametrize("spoilt", ["{}\nsecond line", "\ufeff{}", "Bearer {}"])
def test_no_error_quotes_a_token(node: Node, spoilt: str) -> None:
    with pytest.raises(ValueError, match="no token has") as refusal:
        furrow.Client(node.url, spoilt.format(node.token))
    assert node.token not in repr(refusal.value)
