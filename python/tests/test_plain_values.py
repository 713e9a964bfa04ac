"""A table gives the same rows through Python as its Parquet file does through the command line."""

import os
import subprocess
import uuid
from collections.abc import Callable, Iterator
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import httpx
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from conftest import ROOT, Node

import furrow

pytestmark = pytest.mark.filterwarnings("ignore:columns that are not declared")

AT = datetime(2026, 7, 1, 10, tzinfo=UTC)
RANGE = (AT - timedelta(hours=1), AT + timedelta(hours=1))
KEY = uuid.UUID("3f2a9c1e-8b47-4d10-9e55-7a6b1c0d2e33")
STREAM = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}

VALUES: dict[str, tuple[str, pa.Array, object]] = {
    "id": ("string", pa.array([KEY.bytes], pa.binary(16)).cast(pa.uuid()), str(KEY)),
    "bytes": ("string", pa.array(["gebühr".encode()]), "gebühr"),
    "clock": ("string", pa.array([time(10, 30)]), "10:30:00"),
    "fine_clock": ("string", pa.array([time(10, 30, 0, 250_000)]), "10:30:00.25"),
    "unsigned": ("string", pa.array([2**64 - 1], pa.uint64()), str(2**64 - 1)),
    "short": ("double", pa.array([0.1], pa.float32()), 0.1),
    "wide": ("decimal(2)", pa.array([Decimal("1.25")], pa.decimal256(20, 2)), 1.25),
    "day": ("timestamp", pa.array([date(2026, 2, 28)], pa.date64()), "2026-02-28T00:00:00"),
    "old": (
        "timestamp",
        pa.array([datetime(1890, 1, 1, tzinfo=UTC)], pa.timestamp("us", "Europe/Amsterdam")),
        "1890-01-01T00:00:00",
    ),
    "open": (
        "timestamp",
        pa.array([datetime(9999, 12, 31, 23, 30, tzinfo=UTC)], pa.timestamp("us", "Europe/Prague")),
        "9999-12-31T23:30:00",
    ),
    "last": ("timestamp", pa.array([2**63 - 1], pa.timestamp("ns")), "2262-04-11T23:47:16"),
    "last_instant": ("timestamp", pa.array([2**63 - 1], pa.timestamp("ns", "UTC")), "2262-04-11T23:47:16"),
    "first": ("timestamp", pa.array([1 - 2**63], pa.timestamp("ns")), "1677-09-21T00:12:43"),
}
UNUSED = {"digest": [b"\x9f\x01"], "balances": [[1.5, float("nan")]], "wait": [timedelta(days=1)]}


def in_runs(values: pa.Array) -> pa.Array:
    both = pa.concat_arrays([pa.nulls(1, values.type), values])
    return pa.RunEndEncodedArray.from_arrays(pa.array([2, 3], pa.int32()), both)[2:]


ENCODINGS: dict[str, Callable[[pa.Array], pa.Array]] = {
    "plain": lambda values: values,
    "dictionary": lambda values: pa.DictionaryArray.from_arrays([0], values),
    "runs": in_runs,
}


def define(client: furrow.Client, features: dict[str, Any], view: str = "", **options: Any) -> str:
    name = view.removesuffix("@v1") or f"plain_{uuid.uuid4().hex}"
    columns = {"entity": "borrower", "time": "at", "time_zone": "UTC", "features": features}
    client.apply({"views": [{"name": name, "version": 1, "team": "risk"} | columns | STREAM | options]})
    return f"{name}@v1"


def stored(client: furrow.Client, view: str, key: int | str = 1) -> dict[str, Any]:
    (row, *_) = client.post("/v1/history", {"entity": key, "target": view})["rows"]
    return dict(row["values"])


def command(node: Node, *words: object) -> str:
    """What it printed."""
    environment = os.environ | {"FURROW_URL": node.url, "FURROW_TOKEN": node.token}
    done = subprocess.run(
        [ROOT / "furrow", *map(str, words)], env=environment, capture_output=True, text=True
    )
    return done.stdout + done.stderr


def saved(table: pa.Table, folder: Path) -> Path:
    pq.write_table(table, folder / "rows.parquet")
    return folder / "rows.parquet"


def assert_meant(values: dict[str, Any]) -> None:
    read = {name: values[name][:19] if VALUES[name][0] == "timestamp" else values[name] for name in VALUES}
    assert read == {name: meant for name, (_, _, meant) in VALUES.items()}


def test_a_file_gives_each_types_value(client: furrow.Client, node: Node, tmp_path: Path) -> None:
    view = define(client, {name: kind for name, (kind, _, _) in VALUES.items()})
    columns = {name: values for name, (_, values, _) in VALUES.items()}

    said = command(
        node, "ingest", view, saved(pa.table({"borrower": [1], "at": [AT]} | columns | UNUSED), tmp_path)
    )

    assert "field '" not in said
    assert_meant(stored(client, view))


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize("prefix", ["", "deal."], ids=["as Arrow", "as JSON"])
def test_a_table_gives_the_same_in_any_encoding(client: furrow.Client, encoding: str, prefix: str) -> None:
    fields = {
        name: {"type": kind} | ({"path": prefix + name} if prefix else {})
        for name, (kind, _, _) in VALUES.items()
    }
    view = define(client, fields)
    columns = {prefix + name: ENCODINGS[encoding](values) for name, (_, values, _) in VALUES.items()}

    client.ingest(view, pa.table({"borrower": [1], "at": [AT]} | columns | UNUSED))

    assert_meant(stored(client, view))


@pytest.mark.parametrize("encoding", ENCODINGS)
@pytest.mark.parametrize(
    ("values", "cause"),
    [
        (pa.array([AT]), "a time is not text"),
        (pa.array([date(2026, 2, 28)]), "a time is not text"),
        (pa.array([timedelta(microseconds=1_500)]), "holds durations"),
        (pa.array([123_456_789.0], pa.float32()), "32-bit float"),
        (pa.array([b"\x9f"]), "not UTF-8"),
    ],
    ids=["time", "date", "duration", "rounded", "bytes"],
)
def test_what_a_file_cannot_give_as_a_key_is_refused(
    client: furrow.Client, encoding: str, values: pa.Array, cause: str
) -> None:
    view = define(client, {"paid": "long"})
    keys = pa.table({"borrower": ENCODINGS[encoding](values)})

    with pytest.raises(furrow.FurrowError, match=f"'borrower'.*{cause}"):
        client.ingest(view, pa.table({"borrower": keys[0], "at": [AT], "paid": [5]}))
    with pytest.raises(furrow.FurrowError, match=f"'borrower'.*{cause}"):
        client.read_many(keys, [f"{view}:paid"])


def test_a_uuid_is_a_key_on_every_way(client: furrow.Client) -> None:
    view = define(client, {"paid": "long"})
    paid = {"paid": f"{view}:paid"}
    at = client.ingest(view, pd.DataFrame({"borrower": [KEY], "at": AT, "paid": 5}))
    labels = pd.DataFrame({"borrower": [KEY], "event_time": at})

    assert stored(client, view, str(KEY)) == {"paid": 5}
    assert client.read(KEY, [f"{view}:paid"])[f"{view}:paid"].value == 5
    assert client.read_many([KEY], paid).table["paid"].to_pylist() == [5]
    assert client.training_set(labels, paid).table["paid"].to_pylist() == [5]
    with pytest.raises(TypeError, match=r"pass \['42'\]"):
        client.read_many("42", paid)


def test_polars_texts_are_taken_wherever_they_lie(client: furrow.Client) -> None:
    view = define(client, {"kind": {"type": "string", "path": "pay.kind"}})
    rows = pl.DataFrame(
        {"borrower": ["1"], "at": AT, "pay": [{"kind": "fee", "note": "x"}], "tags": [["new"]]}
    )

    client.ingest(view, rows)

    assert stored(client, view) == {"kind": "fee"}


def test_a_frames_undeclared_objects_may_be_anything(client: furrow.Client) -> None:
    view = define(client, {"paid": "long"})
    odd = {"mixed": [1, "a"], "things": [object(), AT], "raw": [{"a": [1]}, {"a": {"b": b"\x9f"}}]}

    client.ingest(view, pd.DataFrame({"borrower": [1, 2], "at": AT, "paid": 5} | odd))

    assert stored(client, view, 2) == {"paid": 5}


WRAPPINGS: dict[str, Callable[[str], pa.Array]] = {
    "padded": lambda word: pa.array([f"{word}   "]),
    "bytes": lambda word: pa.array([word.encode()]),
    "nested": lambda word: pa.array([{"n": 1, "change": {"it's": word}}]),
    "map": lambda word: pa.array([[("action", word)]], pa.map_(pa.string(), pa.string())),
    "printed": lambda word: pa.array([f'{{"action": "{word}"}}']),
}


@pytest.mark.parametrize("wrapping", WRAPPINGS)
def test_a_word_of_deletion_is_found_however_it_is_wrapped(
    client: furrow.Client, node: Node, tmp_path: Path, wrapping: str
) -> None:
    view = define(client, {"paid": "long"})
    live, dead = (
        pa.table({"borrower": [1], "at": [AT], "paid": [paid], "meta": WRAPPINGS[wrapping](word)})
        for paid, word in ((5, "insert"), (7, "DELETE"))
    )
    cause = "'meta' (with a value such as delete)"

    for shape in (lambda table: table, lambda table: table.to_pandas(maps_as_pydicts="strict")):
        client.ingest(view, shape(live))
        with pytest.raises(furrow.FurrowError) as refusal:
            client.ingest(view, shape(dead))
        assert cause in str(refusal.value)
    assert cause in command(node, "ingest", view, saved(dead, tmp_path))
    assert stored(client, view) == {"paid": 5}


def test_a_member_that_a_dict_leaves_out_is_no_null(client: furrow.Client) -> None:
    fields = {
        "amount": {"type": "long", "path": "pay.amount"},
        "kind": {"type": "string", "path": "pay.kind"},
    }
    view = define(client, fields, optional=["amount"])

    def rows(second: dict[str, object]) -> pd.DataFrame:
        pays = [{"kind": "a", "amount": 100}, {"kind": "a"} | second]
        return pd.DataFrame({"borrower": [1, 2], "at": AT, "pay": pays})

    def amount() -> object:
        return client.read(2, [f"{view}:amount"])[f"{view}:amount"].value

    client.ingest(view, rows({"amount": 9_000}))
    with pytest.raises(furrow.FurrowError, match=r"names 'pay\.amt' and not 'pay\.amount'"):
        client.ingest(view, rows({"amt": 9_000}))
    with pytest.raises(furrow.FurrowError, match="would erase"):
        client.patch(view, rows({}))
    assert amount() == 9_000

    client.patch(view, rows({"amount": None}))
    assert amount() is None


DEBT = pa.table({"borrower": [1], "at": [AT], "score": [640], "debt": [9_000]})


def test_a_field_that_is_added_while_a_stream_starts_gets_its_values(client: furrow.Client) -> None:
    view = define(client, {"score": "long"})

    def batches() -> Iterator[pa.RecordBatch]:
        define(client, {"score": "long", "debt": "long"}, view)
        yield from DEBT.to_batches()

    client.load(view, pa.RecordBatchReader.from_batches(DEBT.schema, batches()), *RANGE)

    assert stored(client, view) == {"score": 640, "debt": 9_000}


@pytest.mark.parametrize("write", ["ingest", "load"])
@pytest.mark.parametrize("added", ["debt", "other"])
def test_no_null_is_sent_for_a_field_that_is_added_later_still(
    client: furrow.Client, monkeypatch: pytest.MonkeyPatch, write: str, added: str
) -> None:
    view = define(client, {"score": "long"})
    encode = furrow.client.bodies

    def overtaken(*given: Any, **named: Any) -> Any:
        define(client, {"score": "long", added: "long"}, view, optional=[added], ignore="*")
        return encode(*given, **named)

    monkeypatch.setattr(furrow.client, "bodies", overtaken)
    arguments = (view, DEBT, *(RANGE if write == "load" else ()))

    if added == "debt":
        with pytest.raises(furrow.FurrowError, match="gained the field 'debt' while this call ran"):
            getattr(client, write)(*arguments)
    getattr(client, write)(*arguments)

    assert stored(client, view) == {"score": 640, added: 9_000 if added == "debt" else None}


@pytest.mark.parametrize("groups", [[True, False], [0.5, 1.0], [date(2026, 1, 1), date(2026, 2, 1)]], ids=str)
def test_any_single_value_names_a_group(
    client: furrow.Client, node: Node, tmp_path: Path, groups: list[Any]
) -> None:
    view = define(client, {"risk": "double"})
    model = view.removesuffix("@v1")
    impact = {"adverse_impact": {"column": "cohort", "threshold": 0.5}}
    client.apply({"gates": [{"model": model, "team": "risk", "checks": impact}]})
    at = client.ingest(view, pd.DataFrame({"borrower": range(200), "at": AT, "risk": [0.0, 1.0] * 100}))
    line = "{kind: linear, weights: [1], missing: 0}"
    spec = f"{{name: {model}, team: risk, features: ['{view}:risk'], model: {line}}}"
    client.post("/v1/models", {"text": spec})
    holdout = pa.table(
        {"borrower": range(200), "event_time": [at] * 200, "cohort": pc.take(groups, [0, 0, 1, 1] * 50)}
    )

    assert client.run_gate(model, 1, holdout).results[0]["passed"]
    assert (
        "pass  adverse_impact"
        in command(node, "gate", "run", model, 1, "--holdout", saved(holdout, tmp_path)).lower()
    )


def test_binary_tensors_are_told_what_to_send(node: Node) -> None:
    headers = {"Authorization": f"Bearer {node.token}", "Inference-Header-Content-Length": "2"}

    assert (
        "send them as JSON"
        in httpx.post(f"{node.url}/v2/models/any/infer", content=b"{}\2", headers=headers).text
    )


def test_a_date_in_sparks_legacy_calendar_keeps_its_day(
    client: furrow.Client, node: Node, tmp_path: Path
) -> None:
    view = define(client, {"closed": "timestamp"})
    julian_new_year = pa.array([-354_280], pa.date32())
    notes = {"org.apache.spark.version": "4.3.0", "org.apache.spark.legacyDateTime": ""}
    table = pa.table({"borrower": [1], "at": [AT], "closed": julian_new_year}, metadata=notes)

    command(node, "ingest", view, saved(table, tmp_path))

    assert stored(client, view)["closed"][:10] == "1000-01-01"
