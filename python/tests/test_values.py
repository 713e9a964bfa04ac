"""Values go in and come out as they are, or are refused."""

from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pytest

import furrow

VIEW = "holdings@v1"
AT = datetime(2026, 3, 2, 15, tzinfo=UTC)
NAIVE = AT.replace(tzinfo=None)
LOAN = 9_007_199_254_740_993


@pytest.fixture(scope="module", autouse=True)
def holdings(client: furrow.Client) -> None:
    view = {"name": "holdings", "version": 1, "team": "risk", "entity": "borrower", "time": "at"}
    stream = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    features = {"loan": "long", "units": "decimal(8)", "rate": "double"}
    client.apply({"views": [view | stream | {"time_zone": "Asia/Tokyo", "features": features}]})


def rows(first: int, **columns: Any) -> pd.DataFrame:
    return pd.DataFrame(
        {"borrower": [first, first + 1], "at": AT, "loan": None, "units": None, "rate": None} | columns
    )


def stored(client: furrow.Client, borrower: int, field: str) -> furrow.Value:
    return client.read(borrower, [f"{VIEW}:{field}"])[f"{VIEW}:{field}"]


@pytest.mark.parametrize("times", [[NAIVE, AT], [AT, NAIVE], [date(2026, 3, 2), NAIVE], [AT, 1_772_000_000]])
def test_a_column_with_two_kinds_of_time_is_refused(client: furrow.Client, times: list[object]) -> None:
    mixed = rows(10, at=pd.Series(times, dtype=object))
    for frame in (mixed, mixed.set_index("at")):
        with pytest.raises(furrow.FurrowError, match="the column at mixes"):
            client.ingest(VIEW, frame)


def test_a_32_bit_float_counts_by_its_shortest_digits(client: furrow.Client) -> None:
    client.ingest(VIEW, rows(70, rate=np.array([0.1, np.nan], np.float32)))

    assert [stored(client, borrower, "rate").value for borrower in (70, 71)] == [0.1, None]


def test_times_that_are_categories_keep_their_zone(client: furrow.Client) -> None:
    client.ingest(VIEW, rows(80, loan=1).astype({"at": "category"}))
    client.ingest(VIEW, rows(90, loan=1).astype({"at": "category"}).set_index("at"))

    assert [stored(client, borrower, "loan").event_time for borrower in (80, 90)] == [AT, AT]


def test_times_in_different_zones_keep_their_instants(client: furrow.Client) -> None:
    client.ingest(VIEW, rows(20, at=[AT, AT.astimezone(timezone(timedelta(hours=-5)))], loan=1))

    assert [stored(client, borrower, "loan").event_time for borrower in (20, 21)] == [AT, AT]


@pytest.mark.parametrize("loan", [LOAN, 1_234_567_890_123_456_789])
def test_a_long_that_a_null_made_a_float_is_refused(client: furrow.Client, loan: int) -> None:
    with pytest.raises(furrow.FurrowError, match=r"loan.*too large to be exact"):
        client.ingest(VIEW, rows(30, loan=[loan, None]))

    client.ingest(VIEW, rows(30, loan=pd.array([loan, None], "Int64")))
    assert stored(client, 30, "loan").value == loan


def test_a_decimal_is_a_float_only_if_that_keeps_its_digits(client: furrow.Client) -> None:
    long, short = Decimal("9876543210.87654321"), Decimal("0.1")
    client.ingest(VIEW, rows(40, units=[long, short]))

    assert [stored(client, borrower, "units").value for borrower in (40, 41)] == [long, 0.1]


def test_a_decimal_in_a_text_field_is_taken_as_from_a_file(client: furrow.Client) -> None:
    view = {"name": "codes", "version": 1, "team": "risk", "entity": "borrower", "time": "at"}
    stream = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    client.apply({"views": [view | stream | {"features": {"code": "string"}}]})
    client.ingest("codes@v1", pd.DataFrame({"borrower": [1], "at": AT, "code": Decimal("5411.000000000")}))

    assert client.read(1, ["codes@v1:code"])["codes@v1:code"].value == "5411"
    for fraction in Decimal("5411.50"), Decimal("0.123456789012345678901"):
        with pytest.raises(furrow.FurrowError, match="field 'code'"):
            client.ingest("codes@v1", pd.DataFrame({"borrower": [2], "at": AT, "code": fraction}))


def test_an_input_is_taken_as_a_label_would_be(client: furrow.Client) -> None:
    view = {"name": "asked", "version": 1, "team": "risk", "uses": {"units": f"{VIEW}:units"}}
    client.apply(
        {"views": [view | {"inputs": {"debt": "decimal(2)"}, "features": {"debt": {"expr": "debt"}}}]}
    )

    def read(debt: object) -> object:
        return client.read(1, ["asked@v1:debt"], inputs={"debt": debt})["asked@v1:debt"].value

    assert read(np.float32(0.1)) == 0.1
    assert [read(null) for null in (np.float32("nan"), pd.NA, pd.NaT, np.datetime64("NaT"))] == [None] * 4
    with pytest.raises(furrow.FurrowError, match="not a number"):
        read(np.timedelta64(5_000_000, "ns"))
    assert read(Decimal("90071992547409.93")) == Decimal("90071992547409.93")
    with pytest.raises(furrow.FurrowError, match="32-bit float"):
        read(np.float32(1234567.53))
    assert read(np.float16(2.5)) == 2.5
    with pytest.raises(furrow.FurrowError, match="16-bit float"):
        read(np.float16(2049.37))


def test_a_folder_of_definitions_is_applied_without_its_hidden_ones(
    client: furrow.Client, tmp_path: Path
) -> None:
    gate = "gates: [{model: %s, team: risk, checks: {recorded: [review]}}]"
    for model, name in {"shown": "a/G.YAML", "old": "_old/g.yaml", "saved": "a/.checkpoints/g.yaml"}.items():
        file = tmp_path / "_defs" / name
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(gate % model)

    (change,) = client.apply(tmp_path / "_defs", dry_run=True)

    assert "shown" in str(change)


def test_a_folder_without_definitions_is_refused(client: furrow.Client, tmp_path: Path) -> None:
    (tmp_path / "gates.txt").write_text("gates: []")

    with pytest.raises(ValueError, match="holds no"):
        client.apply(tmp_path)


def test_a_labels_id_beside_a_null_keeps_its_digits(client: furrow.Client) -> None:
    accepted = client.ingest(VIEW, rows(50, loan=1))
    labels = pd.DataFrame(
        {"borrower": [50, 51], "event_time": accepted, "id": pd.array([LOAN, None], "Int64")}
    )

    built = client.training_set(labels, [f"{VIEW}:loan"]).to_pandas()

    assert int(built["id"][0]) == LOAN
