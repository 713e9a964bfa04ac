"""Data frames as they come out of a notebook."""

import uuid
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy as np
import pandas as pd
import pytest

import furrow

AT = datetime(2026, 7, 1, 10, tzinfo=UTC)
RANGE = (AT - timedelta(hours=1), AT + timedelta(hours=1))
FEE = pd.DataFrame({"borrower": [1], "at": AT, "type": "fee", "amount": 5.0, "rate": 0.5})
WRITES: dict[str, Callable[[furrow.Client, str, pd.DataFrame], object]] = {
    "ingest": lambda client, view, rows: client.ingest(view, rows),
    "patch": lambda client, view, rows: client.patch(view, rows),
    "load": lambda client, view, rows: client.load(view, rows, *RANGE),
    "import": lambda client, view, rows: client.import_history(view, rows, *RANGE, available_after="1m"),
}


@pytest.fixture
def view(client: furrow.Client) -> str:
    name = f"fees_{uuid.uuid4().hex}"
    columns = {
        "entity": "borrower",
        "time": "at",
        "features": {"type": "string", "amount": "decimal(2)", "rate": "double"},
    }
    feed = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    client.apply({"views": [{"name": name, "version": 1, "team": "risk"} | columns | feed]})
    return f"{name}@v1"


def stored(client: furrow.Client, view: str, field: str) -> Any:
    return client.read(1, [f"{view}:{field}"])[f"{view}:{field}"].value


@pytest.mark.parametrize("write", WRITES)
def test_a_frame_without_a_column_does_not_erase_it(client: furrow.Client, view: str, write: str) -> None:
    client.ingest(view, FEE)
    correction = FEE.drop(columns="type").assign(amount=7.0)

    with pytest.raises(furrow.FurrowError, match="does not name 'type'"):
        WRITES[write](client, view, correction)
    assert stored(client, view, "type") == "fee"

    WRITES[write](client, view, correction.assign(type=None))
    assert (stored(client, view, "type"), stored(client, view, "amount")) == (None, 7)


@pytest.mark.parametrize(
    ("column", "values", "message"),
    [
        ("borrower", np.array([123_456_789], np.float32), "32-bit float"),
        ("borrower", pd.Categorical(np.array([123_456_789], np.float32)), "32-bit float"),
        ("borrower", np.array([1_234_567_890_123_456_789], np.float64), "too large to be exact"),
        ("amount", np.array([1_234_567.53], np.float32), "32-bit float"),
        ("type", pd.period_range("2026-01", periods=1, freq="M"), "Periods"),
    ],
)
def test_a_mangled_value_is_refused(
    client: furrow.Client, view: str, column: str, values: Any, message: str
) -> None:
    for write in (client.ingest, client.patch):
        with pytest.raises(furrow.FurrowError, match=f"{column}.*{message}"):
            write(view, FEE.assign(**{column: values}))


def test_a_rounded_key_is_refused_in_labels_and_reads(client: furrow.Client, view: str) -> None:
    key = np.float32(123_456_789)
    labels = pd.DataFrame({"borrower": [key], "event_time": client.ingest(view, FEE)})

    with pytest.raises(furrow.FurrowError, match="32-bit float"):
        client.training_set(labels, [f"{view}:amount"])
    with pytest.raises(furrow.FurrowError, match="32-bit float"):
        client.read(key, [f"{view}:amount"])


def test_floats_and_periods_that_lose_nothing_are_taken(client: furrow.Client, view: str) -> None:
    accepted = client.ingest(view, FEE.assign(borrower=np.float32(1), rate=np.float32(2**30)))
    month = pd.period_range("2026-01", periods=1, freq="M")
    labels = pd.DataFrame({"borrower": [1], "event_time": accepted, "cohort": month})

    built = client.training_set(labels, {"rate": f"{view}:rate"}).to_pandas()

    assert (np.float32(built["rate"][0]), built["cohort"][0]) == (2**30, month[0])


@pytest.mark.parametrize("write", ["load", "import"])
def test_an_empty_load_must_be_asked_for(client: furrow.Client, view: str, write: str) -> None:
    with pytest.raises(furrow.FurrowError, match="allow_empty"):
        WRITES[write](client, view, FEE[:0])

    assert client.load(view, FEE[:0], *RANGE, allow_empty=True).accepted_at is not None


def test_a_load_that_lost_a_piece_is_not_published(
    client: furrow.Client, view: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    whole = furrow.client.bodies
    monkeypatch.setattr(
        furrow.client, "bodies", lambda table, *rest, **named: whole(table.slice(1), *rest, **named)
    )

    with pytest.raises(furrow.FurrowError, match="should have 2 rows"):
        client.load(view, pd.concat([FEE, FEE.assign(borrower=2)]), *RANGE)
