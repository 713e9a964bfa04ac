"""The same awkward values are stored alike from a table of any shape, or refused with the cause.

FURROW_SEEDS=N runs more seeds, from FURROW_FIRST_SEED on.
"""

import itertools
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import Any, NamedTuple

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import SEEDS

import furrow

pytestmark = pytest.mark.filterwarnings("ignore:columns that are not declared")

AT = datetime(2026, 1, 5, 12, tzinfo=UTC)
TYPES = {"rate": "double", "amount": "decimal(2)", "loan": "long", "code": "string", "due": "timestamp"}
_keys = itertools.count(1, 2)


class Case(NamedTuple):
    field: str
    given: list[Any]
    meant: list[Any] | str
    """The values, or the cause of the refusal."""


def cases(seed: int) -> dict[str, Case]:
    chance = np.random.default_rng(seed)
    share, odd = int(chance.integers(1, 999)) / 1000, 2 * int(chance.integers(2**24, 2**30)) + 1
    cents, when = int(chance.integers(1, 99_999)) / 100, AT + timedelta(seconds=int(chance.integers(10**6)))
    local = when.replace(tzinfo=None)
    return {
        "short rate": Case("rate", [np.float32(share), np.float32("nan")], [share, None]),
        "null rate": Case("rate", [share, np.nan], [share, None]),
        "short amount": Case("amount", [np.float32(cents), None], [cents, None]),
        "exact amount": Case("amount", [Decimal(str(cents)), None], [cents, None]),
        "rounded amount": Case("amount", [np.float32(odd / 100), None], "32-bit float"),
        "rounded number": Case("loan", [np.float32(odd), None], "32-bit float"),
        "half number": Case("loan", [np.float16(2049), np.float16(1)], "16-bit float"),
        "long number": Case("loan", [2**53 + odd, 1], [2**53 + odd, 1]),
        "long double": Case("loan", [float(2**54 + odd), None], "too large to be exact"),
        "code beside a null": Case("code", [float(odd), np.nan], [str(odd), None]),
        "padded code": Case("code", ["007", "NA"], ["007", "NA"]),
        "zoned time": Case("due", [when, pd.NaT], [when, None]),
        "local time": Case("due", [local, None], [when + timedelta(hours=5), None]),
        "mixed times": Case("due", [local, when], "mixes"),
        "period": Case("due", [pd.Period("2026-01"), pd.Period("2026-02")], "Period"),
    }


def typed(values: list[Any]) -> pd.Series:
    return pd.Series(values, dtype=values[0].dtype if isinstance(values[0], np.floating) else None)


def arrow(name: str, values: list[Any]) -> pd.Series:
    inner = pa.StructArray.from_arrays([pa.array(typed(values))], [name])
    outer = pa.StructArray.from_arrays([inner], ["terms"])
    return pd.Series(outer, dtype=pd.ArrowDtype(outer.type))


# Each field has the path deal.terms.NAME. Where records have an outer namesake, it holds 1.
SHAPES: dict[str, Callable[[str, list[Any]], dict[str, Any]]] = {
    "by path": lambda name, values: {f"deal.terms.{name}": typed(values)},
    "dicts": lambda name, values: {"deal": [{"terms": {name: value}} for value in values], name: 1},
    "structs": lambda name, values: {"deal": arrow(name, values), name: 1},
    "flattened": lambda name, values: {f"deal.terms.{name}": typed(values), name: 1},
    "half flattened": lambda name, values: {"deal.terms": [{name: value} for value in values], name: 1},
}


@pytest.fixture(scope="module", autouse=True)
def deals(client: furrow.Client) -> None:
    view = {"version": 1, "team": "risk", "entity": "dealer", "time": "at", "time_zone": "America/New_York"}
    view |= {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    features = {name: {"type": kind, "path": f"deal.terms.{name}"} for name, kind in TYPES.items()}
    bills = {"paid": {"type": "long", "path": "bill.paid"}, "mcc": {"type": "long", "path": "shop.mcc"}}
    views = [
        {"name": "deals", "features": features, "optional": "*", "ignore": list(TYPES)},
        {"name": "plain", "features": {"paid": "long"}},
        {"name": "bills", "features": bills, "optional": ["mcc"], "ignore": ["paid"]},
    ]
    client.apply({"views": [view | one for one in views]})


def stored(client: furrow.Client, key: int, ref: str) -> Any:
    value = client.read(key, [ref])[ref].value
    return datetime.fromisoformat(value) if ref.endswith("due") and isinstance(value, str) else value


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    ("name", "shape"),
    [pair for pair in itertools.product(cases(0), SHAPES) if pair != ("mixed times", "structs")],
)
def test_every_shape_stores_the_same(client: furrow.Client, seed: int, name: str, shape: str) -> None:
    field, given, meant = cases(seed)[name]
    keys = [first := next(_keys), first + 1]
    frame = pd.DataFrame({"dealer": keys, "at": AT} | SHAPES[shape](field, given))
    table = pa.Table.from_pandas(frame) if shape == "structs" and seed % 2 else frame

    if isinstance(meant, str):
        with pytest.raises(furrow.FurrowError, match=meant):
            client.ingest("deals@v1", table)
    else:
        client.ingest("deals@v1", table)
        assert [stored(client, key, f"deals@v1:{field}") for key in keys] == meant


@pytest.mark.parametrize("shape", SHAPES)
def test_every_shape_may_be_larger_than_a_request(client: furrow.Client, shape: str) -> None:
    keys = [next(_keys) for _ in range(400)]
    codes = [f"{key}{'é' * 8_000}" for key in keys]

    client.ingest("deals@v1", pd.DataFrame({"dealer": keys, "at": AT} | SHAPES[shape]("code", codes)))

    assert [stored(client, key, "deals@v1:code") for key in keys] == codes


@pytest.mark.parametrize(
    ("columns", "cause"),
    [
        ({"bill": [{"paid": 1}, {"payed": 2}]}, "row 2 does not name bill.paid"),
        ({"bill": [{"paid": 1}, {"paid": 2}], "mcc": 5}, "right one to shop.mcc"),
        ({"bill": None, "bill.payed": [None, 2]}, "does not name 'bill.paid'"),
        ({"bill": None, "bill.old.paid": [None, 2]}, "does not name 'bill.paid'"),
        ({"bill": None, "bill.payed": [None, 2], "paid": 5}, "right one to bill.paid"),
        ({"bill.paid": 1, "bill___deleted": True}, "may mark deletions"),
        ({"bill.paid": 1, "bill/__deleted": True}, "may mark deletions"),
        ({"paid": 5}, "rename it to bill.paid"),
        ({"bill.paid": 1, "shop_code": 5}, "'shop_code' and not 'shop.mcc'"),
        ({"bill.paid": 1, "shop.mcc": 5, "op": "d"}, "'op' may say"),
        ({"bill.paid": 1, "shop.mcc": 5, "action": ["insert", "DELETE"]}, "such as delete"),
        ({"bill.paid": 1, "mcc": 5}, "right one to shop.mcc"),
        ({"bill_paid": 1, "paid": 5}, "right one to bill.paid"),
        ({"bill": "{'paid': 1}", "paid": 5}, "right one to bill.paid"),
        ({"bill": [{"paid": 1}, 5]}, "a path leads into it"),
        ({"bill": [{"paid": np.float32(123456789)}, {"paid": 2.0}]}, "mixes"),
    ],
)
def test_a_doubtful_shape_is_refused(client: furrow.Client, columns: dict[str, Any], cause: str) -> None:
    with pytest.raises(furrow.FurrowError, match=cause):
        client.ingest("bills@v1", pd.DataFrame({"dealer": [1, 2], "at": AT} | columns))


@pytest.mark.parametrize(
    "kind", [pa.string(), pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())]
)
def test_a_word_of_deletion_in_a_flat_table_is_refused(client: furrow.Client, kind: pa.DataType) -> None:
    def rows(*actions: str | None) -> pa.Table:
        keys = [next(_keys)] * 3
        return pa.table({"dealer": keys, "at": [AT] * 3, "paid": [1] * 3, "action": pa.array(actions, kind)})

    client.ingest("plain@v1", rows("insert", None, "deletes"))
    with pytest.raises(furrow.FurrowError, match=r"row 3.*such as delete"):
        client.ingest("plain@v1", rows("insert", None, "Delete"))


@pytest.mark.parametrize("shape", [pd.DataFrame, pd.json_normalize, pa.Table.from_pylist])
@pytest.mark.parametrize("paid", [[100, None], [None, None]])
def test_a_null_on_the_way_is_no_namesake(client: furrow.Client, shape: Any, paid: list[Any]) -> None:
    keys = [first := next(_keys), first + 1]
    records = [
        {"dealer": key, "at": AT, "paid": 15_000, "bill": one and {"paid": one}}
        for key, one in zip(keys, paid, strict=True)
    ]

    client.ingest("bills@v1", shape(records))

    assert [stored(client, key, "bills@v1:paid") for key in keys] == paid


def test_numbers_among_categories_are_the_texts_that_they_are_stored_as(client: furrow.Client) -> None:
    codes = pd.Series([5411, 7995, None], index=[-1, -2, -3])
    at = client.ingest("deals@v1", pd.DataFrame({"dealer": codes.index, "at": AT, "deal.terms.code": codes}))
    labels = pd.DataFrame({"dealer": codes.index, "event_time": at})

    def indexes(categories: Any) -> Any:
        features = {"code": {"ref": "deals@v1:code", "categories": categories}}
        return client.training_set(labels, features).table["code"].to_pylist()

    assert indexes(codes.dropna().unique()) == [0, 1, None]
    with pytest.raises(ValueError, match="a null is no category"):
        indexes(codes.unique())


def test_a_member_that_no_record_has_is_not_taken_from_its_namesake(client: furrow.Client) -> None:
    flattened = pd.json_normalize([{"dealer": 1, "at": AT, "paid": 15_000, "bill": {"currency": "EUR"}}])

    with pytest.raises(furrow.FurrowError, match=r"beside bill\.currency"):
        client.ingest("bills@v1", flattened)


def test_a_totals_row_is_not_scored(client: furrow.Client) -> None:
    model = "model: {kind: linear, weights: [1], missing: 0}"
    client.post("/v1/models", {"text": f"{{name: totted, team: risk, features: ['bills@v1:paid'], {model}}}"})
    summed = pd.DataFrame({"dealer": [11, 12]})
    summed.loc["Total"] = summed.sum()
    footed: list[Any] = [
        ["1", "2", "Total"],
        ["1", "2", "All"],
        ["ann", "bo", "Grand total"],
        [*range(20), 190],
    ]
    clean: list[Any] = [[1, 2, 3], ["ann", "bo"], ["Total", "1", "2"], ["Total"]]

    for keys in [summed, *(pd.DataFrame({"dealer": keys}) for keys in footed)]:
        with pytest.raises(furrow.FurrowError, match="totals row"):
            client.score_set(keys, model="totted", version=1)
    for keys in clean:
        assert len(client.score_set(pa.table({"dealer": keys}), model="totted", version=1).table) == len(keys)


def test_a_narrow_frame_fits_a_wide_table(client: furrow.Client) -> None:
    source = {"name": "sparse", "team": "risk", "entity": "dealer", "id": "id", "time": "at"}
    fields = {f"f{number}": "long" for number in range(900)}
    client.apply({"sources": [source | {"watermark": "caught_up", "optional": "*", "fields": fields}]})

    client.ingest("sparse", pd.DataFrame({"dealer": range(25_000), "id": 1, "at": AT, "f1": 3}))

    (last,) = client.post("/v1/history", {"entity": 24_999, "target": "sparse"})["rows"]
    assert last["values"]["f1"] == 3
