"""A model over a card, its owner and a merchant, from labels to scores."""

from datetime import UTC, datetime, timedelta

import numpy as np
import pandas as pd
import pytest
from xgboost import XGBClassifier

import furrow
from furrow.client import Feature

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

    model = XGBClassifier(n_estimators=5).fit(rows, n > 20)
    version = client.register("several", model, team="risk", features=FEATURES, sample=rows, subject="card")
    client.record("several", version, "review", passed=True)
    client.promote("several", version)
    for card in (3, 7, 30):
        answer = client.score("several", card, entities={"outlet": labels["outlet"][card]})
        assert answer.score == pytest.approx(model.predict_proba(rows)[card, 1], abs=1e-5)
