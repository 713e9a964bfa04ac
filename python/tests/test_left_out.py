"""A batch that leaves an optional field out erases none of its values, whenever those came."""

import uuid
from collections.abc import Callable
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pandas as pd
import pytest

import furrow

AT = datetime(2026, 7, 1, 10, tzinfo=UTC)
RANGE = (AT - timedelta(hours=1), AT + timedelta(hours=1))
WHOLE = pd.DataFrame({"borrower": [1], "at": AT, "score": 640, "debt": 9_000})
PART = {"borrower": 1, "at": AT, "score": 460}


def define(client: furrow.Client, view: str, **options: str) -> str:
    named = {"name": view.removesuffix("@v1"), "version": 1, "team": "risk", "optional": ["debt"]}
    columns = {"entity": "borrower", "time": "at", "features": {"score": "long", "debt": "long"}}
    feed = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
    client.apply({"views": [named | columns | feed | options]})
    return view


@pytest.fixture
def view(client: furrow.Client) -> str:
    return define(client, f"debts_{uuid.uuid4().hex}@v1")


def stage(client: furrow.Client, view: str, kind: str, *rows: dict[str, object]) -> Callable[[], object]:
    """Gives what publishes them."""
    times = {"from": RANGE[0], "to": RANGE[1]} if kind == "load" else {}
    load = f"/v1/loads/{client.post('/v1/loads', {'target': view, 'kind': kind} | times)['id']}"
    client.post(f"{load}/rows", list(rows))  # type: ignore[arg-type]
    return lambda: client.post(f"{load}/publish", {"rows": len(rows)})


def stored(client: furrow.Client, view: str) -> list[object]:
    return [value.value for value in client.read(1, [f"{view}:score", f"{view}:debt"]).values()]


@pytest.mark.parametrize("kind", ["patch", "load"])
@pytest.mark.parametrize("way", ["load", "stream"])
def test_a_value_that_came_after_the_staging_stays(
    client: furrow.Client, view: str, kind: str, way: str
) -> None:
    publish = stage(client, view, kind, PART)
    client.load(view, WHOLE, *RANGE) if way == "load" else client.ingest(view, WHOLE)

    with pytest.raises(furrow.FurrowError, match=r"does not name 'debt'.*--null-column debt"):
        publish()
    assert stored(client, view) == [640, 9_000]


def test_so_does_one_that_a_revert_brought_back(client: furrow.Client, view: str) -> None:
    client.load(view, WHOLE, *RANGE)
    blanking = client.patch(view, WHOLE.assign(debt=None))
    publish = stage(client, view, "patch", PART)
    client.post(f"/v1/loads/{blanking.id}/revert", {})

    with pytest.raises(furrow.FurrowError, match="would erase"):
        publish()


def test_a_first_load_erases_a_streamed_value_only_with_a_null(client: furrow.Client, view: str) -> None:
    client.ingest(view, WHOLE)

    with pytest.raises(furrow.FurrowError, match="would erase"):
        client.load(view, pd.DataFrame([PART]), *RANGE)
    assert stored(client, view) == [640, 9_000]

    client.load(view, pd.DataFrame([PART | {"debt": None}]), *RANGE)
    assert stored(client, view) == [460, None]


@pytest.mark.parametrize("way", ["load", "stream"])
def test_nor_does_a_load_whose_other_rows_have_the_field(client: furrow.Client, view: str, way: str) -> None:
    client.load(view, WHOLE, *RANGE) if way == "load" else client.ingest(view, WHOLE)
    publish = stage(client, view, "load", PART, PART | {"borrower": 2, "debt": 5})

    with pytest.raises(furrow.FurrowError, match="would erase"):
        publish()
    assert stored(client, view) == [640, 9_000]


def test_a_field_without_values_may_be_left_out(client: furrow.Client, view: str) -> None:
    client.ingest(view, WHOLE.assign(debt=None))

    client.load(view, pd.DataFrame([PART]), *RANGE)

    assert stored(client, view) == [460, None]


def test_a_patch_may_have_a_null_beside_a_row_that_leaves_the_field_out(
    client: furrow.Client, view: str
) -> None:
    client.load(view, WHOLE, *RANGE)

    stage(client, view, "patch", PART | {"debt": None}, PART | {"borrower": 2})()

    assert stored(client, view) == [460, None]


def test_a_streamed_correction_erases_a_value_only_with_a_null(client: furrow.Client, view: str) -> None:
    client.ingest(view, WHOLE)

    with pytest.raises(furrow.FurrowError, match="does not name 'debt'"):
        client.ingest(view, pd.DataFrame([PART]))
    assert stored(client, view) == [640, 9_000]

    client.ingest(view, pd.DataFrame([PART | {"debt": None}]))
    assert stored(client, view) == [460, None]


def test_nor_does_one_in_the_call_that_has_the_value(client: furrow.Client, view: str) -> None:
    with pytest.raises(furrow.FurrowError, match="does not name 'debt'"):
        client.post(f"/v1/views/{view}/rows", [PART | {"debt": 9_000}, PART])  # type: ignore[arg-type]

    assert stored(client, view) == [None, None]


def test_a_later_row_may_leave_the_field_out(client: furrow.Client, view: str) -> None:
    client.ingest(view, WHOLE)

    client.ingest(view, pd.DataFrame([PART | {"at": AT + timedelta(hours=1)}]))

    assert stored(client, view) == [460, None]


@pytest.mark.xfail(strict=True, reason="a table does not remember which undeclared names it has had")
def test_a_renamed_field_is_noticed_though_every_name_is_ignored(client: furrow.Client, view: str) -> None:
    define(client, view, ignore="*")
    client.ingest(view, WHOLE.assign(borrower=2))

    with suppress(furrow.FurrowError):
        client.ingest(view, WHOLE.rename(columns={"debt": "owed"}))

    score, debt = client.read(1, [f"{view}:score", f"{view}:debt"]).values()
    assert score.value is None or debt.degraded
