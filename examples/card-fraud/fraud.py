"""From one topic of card authorisations to a gated champion: python fraud.py BROKERS"""

import json
import random
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from string import Template
from tempfile import TemporaryDirectory
from typing import Any

import pandas as pd
import pyarrow as pa
from kafka import KafkaProducer
from sklearn.calibration import CalibratedClassifierCV
from xgboost import XGBClassifier

import furrow

Auth = dict[str, Any]

CARDS, MERCHANTS, THIEVES = 1_000, 100, 40
HISTORY = timedelta(days=14)
FEATURES = {
    "auths_1h": "card@v1:auths_1h",
    "sectors": "card@v1:sectors_in_5",
    "times_usual": "auth@v1:times_usual",
    "merchant_cards": "merchant@v1:cards_7d",
    "merchant_high": "merchant@v1:high_amount_7d",
    "device_cards": "device@v1:cards_7d",
}
dice = random.Random(7)


def authorisation(card: int, at: datetime, *, stolen: bool) -> Auth:
    merchant = dice.randrange(MERCHANTS)
    device = CARDS + dice.randrange(THIEVES) if stolen else card
    return {
        "auth_id": dice.getrandbits(48),
        "at": at.isoformat(),
        "amount": round(dice.lognormvariate(3.8 if stolen else 3, 0.8), 2),
        "card": {"id": card},
        "merchant": {"id": merchant, "mcc": 5_000 + merchant % 12},
        "device": {"id": device} if dice.random() < (0.8 if stolen else 0.5) else None,
    }


def theft(card: int, start: datetime, pace: timedelta) -> list[Auth]:
    return [authorisation(card, start + step * pace, stolen=True) for step in range(4)]


def archive(now: datetime) -> tuple[list[Auth], list[Auth]]:
    """The honest authorisations, and those that were charged back."""

    def moment() -> datetime:
        return now - dice.uniform(0.01, 0.99) * HISTORY

    honest = [authorisation(dice.randrange(CARDS), moment(), stolen=False) for _ in range(20 * CARDS)]
    stolen = [auth for card in range(0, CARDS, 2) for auth in theft(card, moment(), timedelta(minutes=5))]
    return honest, stolen


def request(auth: Auth) -> dict[str, Any]:
    return {
        "card_id": auth["card"]["id"],
        "merchant_id": auth["merchant"]["id"],
        "device_id": auth["device"] and auth["device"]["id"],
        "amount": auth["amount"],
        "event_time": datetime.fromisoformat(auth["at"]),
    }


def score(client: furrow.Client, auth: Auth) -> furrow.Score:
    asked = request(auth)
    others = {key: asked[key] for key in ("merchant_id", "device_id")}
    return client.score("card_fraud", asked["card_id"], entities=others, inputs={"amount": asked["amount"]})


def define(client: furrow.Client, brokers: str, now: datetime) -> None:
    text = Template(Path(__file__).with_name("definitions.yaml").read_text())
    with TemporaryDirectory() as folder:
        Path(folder, "fraud.yaml").write_text(text.safe_substitute(BROKERS=brokers, NOW=now.isoformat()))
        client.apply(folder)


def main(client: furrow.Client, brokers: str) -> None:
    now = datetime.now(UTC)
    define(client, brokers, now)

    honest, stolen = archive(now)
    for key in ("card", "merchant", "device"):
        records = pa.Table.from_pylist([auth for auth in honest + stolen if auth[key]])
        client.import_history(f"auths_by_{key}", records, now - HISTORY, now, available_after="1s")

    labels = pd.DataFrame(map(request, honest + stolen)).assign(label=[0] * len(honest) + [1] * len(stolen))
    # The first week only fills the windows.
    training = labels[labels["event_time"].between(now - timedelta(days=7), now - timedelta(days=2))]
    holdout = labels[labels["event_time"] > now - timedelta(days=2)]
    rows = client.training_set(training, FEATURES).to_pandas()
    model = CalibratedClassifierCV(XGBClassifier(n_estimators=30, max_depth=3, n_jobs=1), cv=2)
    model.fit(rows[list(FEATURES)], rows["label"])

    version = client.register("card_fraud", model, team="fraud", features=FEATURES, sample=rows)
    print("Gate:", client.run_gate("card_fraud", version, holdout).results[0]["evidence"])
    client.promote("card_fraud", version)

    *earlier, latest = theft(1, datetime.now(UTC), timedelta(milliseconds=1))
    latest["device"] = None  # So that only the card's last minutes can give it away.
    print(f"Before the theft: {score(client, latest).score:.6f}")
    producer = KafkaProducer(bootstrap_servers=brokers, acks="all")
    for auth in earlier:
        producer.send("auths", json.dumps(auth).encode()).get(timeout=30)
    producer.close()
    while client.read(1, [FEATURES["auths_1h"]])[FEATURES["auths_1h"]].value != len(earlier):
        time.sleep(0.1)
    answer = score(client, latest)
    print(f"After the theft: {answer.score:.6f}")

    seen = client.training_set(pd.DataFrame([request(latest) | {"event_time": answer.as_of}]), FEATURES)
    print(f"From its training row: {model.predict_proba(seen.to_pandas()[list(FEATURES)])[0, 1]:.6f}")


if __name__ == "__main__":
    with furrow.Client() as connected:
        main(connected, sys.argv[1])
