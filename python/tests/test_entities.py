"""A model over a card, its owner and a merchant, from labels to scores."""

from datetime import UTC, datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from xgboost import XGBClassifier

import furrow
from furrow._manifest import Feature

FEATURES: dict[str, Feature] = {
    "size": "outlets@v1:size",
    "visits": "habits@v1:visits",
    "income": {"ref": "holders@v1:income", "via": "plastic@v1:holder", "ago": "1h"},
}


def test_a_model_of_several_entities_scores_as_it_was_trained(client: furrow.Client) -> None:
    fed = {"version": 1, "team": "risk", "time": "at", "feed": "stream", "watermark": "caught_up"}
    fed["complete_from"] = "2020-01-01T00:00:00Z"
    views = [
        fed | {"name": "outlets", "entity": "outlet", "features": {"size": "long"}},
        fed | {"name": "habits", "entity": ["card", "outlet"], "features": {"visits": "long"}},
        fed | {"name": "plastic", "entity": "card", "features": {"holder": "long"}},
        fed | {"name": "holders", "entity": "holder", "features": {"income": "long"}},
    ]
    gate = {"model": "several", "team": "risk", "checks": {"recorded": ["review"]}}
    client.apply({"views": views, "gates": [gate]})
    n = np.arange(40)
    at = datetime.now(UTC) - timedelta(days=1)
    client.ingest("outlets@v1", pd.DataFrame({"outlet": n + 100, "size": 2 * n, "at": at}))
    client.ingest("habits@v1", pd.DataFrame({"card": n, "outlet": n + 100, "visits": 3 * n, "at": at}))
    client.ingest("plastic@v1", pd.DataFrame({"card": n, "holder": n + 200, "at": at}))
    written = client.ingest("holders@v1", pd.DataFrame({"holder": n + 200, "income": 5 * n, "at": at}))

    # A null turns the keys into floats.
    labels = pd.DataFrame({"card": n, "outlet": np.where(n == 3, np.nan, n + 100), "event_time": written})
    of_cards = {"visits": FEATURES["visits"]} | FEATURES
    rows = client.training_set(labels, of_cards).to_pandas()[list(FEATURES)].astype(float)
    assert rows.loc[7].tolist() == [14, 21, 35]
    assert rows.loc[3].isna().tolist() == [True, True, False]

    mistyped = pd.DataFrame({"card": 7, "outlet": ["107", "0107", None, "0107"], "event_time": written})
    with pytest.warns(UserWarning, match="2 of the labels"):
        marks = client.training_set(mistyped, of_cards).table["_unknown_entity"]
    assert marks.to_pylist() == [False, True, False, True]

    model = XGBClassifier(n_estimators=5).fit(rows, n > 20)
    version = client.register("several", model, team="risk", features=FEATURES, sample=rows, subject="card")
    client.record("several", version, "review", passed=True)
    client.promote("several", version)
    for card in (3, 7, 30):
        answer = client.score("several", card, entities={"outlet": labels["outlet"][card]})
        assert answer.score == pytest.approx(model.predict_proba(rows)[card, 1], abs=1e-5)


def test_one_manifest_with_categories_trains_and_registers(client: furrow.Client) -> None:
    view = {"name": "trades", "version": 1, "team": "risk", "entity": "outlet", "time": "at"}
    stream = {"feed": "stream", "watermark": "caught_up", "complete_from": datetime(2020, 1, 1, tzinfo=UTC)}
    client.apply({"views": [view | stream | {"features": {"sector": "string", "tills": "long"}}]})
    outlets = pd.DataFrame({"outlet": range(5), "sector": ["food", "5411", "Food", None, "café"], "tills": 1})
    written = client.ingest("trades@v1", outlets.assign(at=datetime.now(UTC) - timedelta(days=1)))
    labels = outlets[["outlet"]].assign(event_time=written)
    features: dict[str, Feature] = {"kind": {"ref": "trades@v1:sector", "categories": ["café", "food", 5411]}}

    trained = client.training_set(labels, features)
    assert trained.table["kind"].to_pylist() == [1, 2, None, None, 0]
    rows = trained.to_pandas()
    model = XGBClassifier(n_estimators=1).fit(rows[["kind"]], [0, 1, 0, 1, 0])
    version = client.register("sectors", model, team="risk", features=features, sample=rows)
    assert client.training_set(labels, model="sectors", version=version).table == trained.table

    with pytest.raises(ValueError, match="tills is no string"):
        client.training_set(labels, {"tills": {"ref": "trades@v1:tills", "categories": [1]}})


def test_a_score_with_an_unknown_second_key_says_so(client: furrow.Client) -> None:
    fed = {"version": 1, "team": "risk", "time": "at", "feed": "stream", "watermark": "caught_up"}
    fed["complete_from"] = "2020-01-01T00:00:00Z"
    views = [
        fed | {"name": "wallets", "entity": "wallet", "features": {"limit": "long"}},
        fed | {"name": "kiosks", "entity": "kiosk", "features": {"disputes": "long"}},
    ]
    gate = {"model": "mistyped", "team": "risk", "checks": {"recorded": ["review"]}}
    client.apply({"views": views, "gates": [gate]})
    at = datetime.now(UTC) - timedelta(days=1)
    client.ingest("wallets@v1", pd.DataFrame({"wallet": [1], "limit": 900, "at": at}))
    client.ingest("kiosks@v1", pd.DataFrame({"kiosk": [7], "disputes": 500, "at": at}))
    features: dict[str, Feature] = {"limit": "wallets@v1:limit", "disputes": "kiosks@v1:disputes"}
    rows = pd.DataFrame({"limit": 900.0, "disputes": 20.0 * np.arange(40)})
    model = XGBClassifier(n_estimators=5).fit(rows, rows["disputes"] > 300)
    version = client.register(
        "mistyped", model, team="risk", features=features, sample=rows, subject="wallet"
    )
    client.record("mistyped", version, "review", passed=True)
    client.promote("mistyped", version)

    answers = [client.score("mistyped", 1, entities={"kiosk": key}) for key in ("7", "007")]

    assert [answer.unknown_entity for answer in answers] == [False, True]

    def said(wallet: int, kiosk: str | None) -> tuple[object, object]:
        answer = client.post("/v1/models/mistyped/score", {"entity": wallet, "entities": {"kiosk": kiosk}})
        return answer.get("unknown_entity"), answer.get("unknown_types")

    assert said(1, "007") == (True, ["kiosk"])
    assert said(2, "007") == (True, ["wallet", "kiosk"])
    assert said(2, "7") == (True, None)
    assert said(1, None) == (None, None)
    keys = pd.DataFrame({"wallet": 1, "kiosk": ["7", "007"]})
    assert client.score_set(keys, model="mistyped").table["_unknown_entity"].to_pylist() == [False, True]
