"""Arrow streams as tables, and Arrow as the body of a write."""

import random
import uuid
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import duckdb
import httpx
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from conftest import Node
from deltalake import DeltaTable, write_deltalake

import furrow

AT = datetime(2026, 7, 1, 10, tzinfo=UTC)
RANGE = (AT - timedelta(hours=1), AT + timedelta(hours=1))
ROWS = pa.table(
    {
        "borrower": [1, 2],
        "at": [AT, AT],
        "type": ["gebühr", None],
        "amount": [Decimal("-92233720368547758.08"), Decimal("0.10")],
        "late": [None, True],
    }
)


def from_delta(folder: Path) -> object:
    write_deltalake(folder, ROWS)
    return DeltaTable(folder).to_pyarrow_dataset().scanner().to_reader()


STREAMS: dict[str, Callable[[Path], object]] = {
    "polars": lambda _: pl.DataFrame(ROWS),
    "categories": lambda _: pl.DataFrame(ROWS).cast({"type": pl.Categorical}),
    "duckdb": lambda _: duckdb.from_arrow(ROWS),
    "delta": from_delta,
}


@pytest.fixture
def view(client: furrow.Client) -> str:
    name = f"fees_{uuid.uuid4().hex}"
    features = {"type": "string", "amount": "decimal(2)", "late": "boolean"}
    columns = {"entity": "borrower", "time": "at", "features": features}
    client.apply({"views": [{"name": name, "version": 1, "team": "risk"} | columns]})
    return f"{name}@v1"


@pytest.mark.parametrize("library", STREAMS)
def test_a_stream_gives_its_values(client: furrow.Client, view: str, library: str, tmp_path: Path) -> None:
    client.load(view, STREAMS[library](tmp_path), *RANGE)

    refs = [f"{view}:{name}" for name in ("type", "amount", "late")]
    read = [[value.value for value in client.read(key, refs).values()] for key in (1, 2)]
    assert read == [["gebühr", Decimal("-92233720368547758.08"), None], [None, 0.1, True]]


def test_a_long_stream_is_sent_as_it_comes_and_publishes_nothing_if_it_fails(
    client: furrow.Client, view: str
) -> None:
    held = []

    def batches() -> Iterator[pa.RecordBatch]:
        for key in range(200):
            held.append(pa.total_allocated_bytes())
            yield from ROWS.append_column("note", pa.array([f"{key:01000000}"] * 2)).to_batches()
        raise OSError("the warehouse hung up")

    schema = ROWS.schema.append(pa.field("note", pa.string()))
    with pytest.raises(Exception, match="the warehouse hung up"):
        client.load(view, pa.RecordBatchReader.from_batches(schema, batches()), *RANGE)

    assert max(held) - held[0] < 150 << 20
    assert client.read(2, [f"{view}:late"])[f"{view}:late"].value is None


def test_a_reader_that_a_call_has_touched_is_refused(client: furrow.Client, view: str) -> None:
    wide = ROWS.append_column("note", pa.array(["x" * (40 << 20), ""]))
    reader = wide.to_reader(max_chunksize=1)
    with pytest.raises(furrow.FurrowError, match="no time"):
        client.load(view, reader, "no time", "at all")

    calls: list[Callable[[], object]] = [
        lambda: client.load(view, reader, *RANGE),
        lambda: client.patch(view, reader),
        lambda: client.ingest(view, reader),
        lambda: client.read_many(reader, {"late": f"{view}:late"}),
    ]
    for call in calls:
        with pytest.raises(furrow.FurrowError, match="an earlier call has read"):
            call()


def test_a_relation_gives_all_its_rows_or_is_refused(client: furrow.Client, view: str) -> None:
    peeked = duckdb.from_arrow(ROWS.set_column(1, "at", pa.array([AT.isoformat()] * 2)))
    peeked.fetchone()
    assert client.patch(view, peeked, dry_run=True).added == 2

    over_a_reader = duckdb.from_arrow(ROWS.to_reader())
    assert client.patch(view, over_a_reader, dry_run=True).added == 2
    with pytest.raises(furrow.FurrowError, match="an earlier call has read"):
        client.patch(view, over_a_reader)

    beside_a_table = duckdb.from_arrow(ROWS.slice(0, 1)).union(duckdb.from_arrow(ROWS.slice(1).to_reader()))
    assert client.patch(view, beside_a_table, dry_run=True).added == 2
    with pytest.raises(furrow.FurrowError, match="each reader that it queries"):
        client.patch(view, beside_a_table)


def test_a_patch_of_a_spent_reader_is_refused(client: furrow.Client, view: str) -> None:
    reader = ROWS.to_reader()
    reader.read_all()

    with pytest.raises(furrow.FurrowError, match="has no rows"):
        client.patch(view, reader)
    assert client.patch(view, ROWS.slice(0, 0)).added == 0


@pytest.mark.parametrize("library", ["polars", "duckdb"])
def test_a_table_starts_anew_for_each_call(
    client: furrow.Client, view: str, library: str, tmp_path: Path
) -> None:
    pq.write_table(ROWS, tmp_path / "rows.parquet")
    rows = (pl.read_parquet if library == "polars" else duckdb.read_parquet)(str(tmp_path / "rows.parquet"))

    assert [client.patch(view, rows, dry_run=dry).added for dry in (True, False)] == [2, 2]


def test_a_damaged_body_is_refused_or_read_and_is_never_a_fault(
    client: furrow.Client, node: Node, view: str
) -> None:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, ROWS.schema) as writer:
        writer.write_table(ROWS)
    whole = sink.getvalue().to_pybytes()
    load = client.post("/v1/loads", {"target": view, "kind": "patch"})["id"]
    headers = {"Authorization": f"Bearer {node.token}", "Content-Type": "application/vnd.apache.arrow.stream"}
    chance = random.Random(1)

    def damaged() -> bytes:
        body = bytearray(whole)
        for _ in range(chance.randint(2, 8)):
            body[chance.randrange(len(body))] = chance.choice([0, 1, 0x7F, 0x80, 0xFF, chance.randrange(256)])
        return bytes(body)

    with httpx.Client(base_url=node.url, headers=headers) as http:

        def status(body: bytes) -> int:
            return http.post(f"/v1/loads/{load}/rows", content=body).status_code

        assert status(whole) == 200
        assert {status(whole[:length]) for length in range(0, len(whole) - 8, 7)} == {400}
        assert {status(damaged()) for _ in range(1000)} <= {200, 400, 413}


def test_many_keys_are_read_at_both_times(client: furrow.Client, view: str) -> None:
    amounts = {"paid": f"{view}:amount", "before": f"{view}:amount ago 1h"}
    earlier = (RANGE[0] - timedelta(days=1), RANGE[1])
    first = client.load(view, ROWS.set_column(3, "amount", pa.array([5, 7])), *earlier).accepted_at
    client.patch(view, ROWS.slice(1).set_column(3, "amount", pa.array([8])))

    def read(**times: datetime | None) -> list[list[object]]:
        table = client.read_many([2, 90817263, 1], amounts, **times).table
        return [table[name].to_pylist() for name in ("paid", "before", "_unknown_entity")]

    unknown = [False, True, False]
    assert read() == [[8, None, 5], [8, None, 5], unknown]
    assert read(event_time=AT) == [[8, None, 5], [None] * 3, unknown]
    assert read(event_time=AT + timedelta(hours=1), as_of=first) == [[7, None, 5], [7, None, 5], unknown]


def test_labels_keep_their_order_and_a_bad_one_its_number(client: furrow.Client, view: str) -> None:
    client.import_history(view, ROWS, *RANGE, available_after="0s")
    stranger = uuid.uuid4().hex  # Other tests' tables have the small numbers.
    keys = random.Random(1).choices(["1", "2", stranger], k=140_000)  # More than one call takes.
    labels = pa.table({"borrower": keys, "event_time": pa.repeat(AT, len(keys))})

    with pytest.warns(UserWarning, match="no table has the key"):
        types = client.training_set(labels, {"type": f"{view}:type"}).table["type"]
    assert types.to_pylist() == ["gebühr" if key == "1" else None for key in keys]

    keys[7] = keys[9] = ""
    with pytest.raises(furrow.FurrowError, match=r"^row 8: field 'borrower'"):
        client.training_set(labels.set_column(0, "borrower", pa.array(keys)), {"type": f"{view}:type"})


def test_an_export_has_the_rows_that_were_loaded(client: furrow.Client, view: str, tmp_path: Path) -> None:
    client.load(view, ROWS, *RANGE)

    assert client.export(view, tmp_path / "out")["rows"] == 2

    rows = duckdb.sql(f"SELECT borrower, type, amount, late FROM '{tmp_path}/out/*.parquet' ORDER BY 1")
    assert rows.fetchall() == [
        ("1", "gebühr", ROWS["amount"][0].as_py(), None),
        ("2", None, Decimal("0.1"), True),
    ]
    with pytest.raises(FileExistsError):
        client.export(view, tmp_path / "out")
