"""Feast's own client against a real node. `scripts/python` installs it, and sets FEAST_PYTHON."""

import json
import os
import subprocess
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pandas as pd
import pytest
from conftest import Node

import furrow

VIEW = {"version": 1, "team": "risk", "entity": "holder", "time": "at", "features": {"ceiling": "long"}}
STREAM = {"feed": "stream", "watermark": "caught_up", "complete_from": "2020-01-01T00:00:00Z"}
DAY = timedelta(days=1)


def define_with_a_hole(client: furrow.Client, name: str) -> None:
    client.apply({"views": [VIEW | {"name": name}]})
    now = datetime.now(UTC)
    # The day between the loads may have had a newer row of holder 1.
    for holder, start in [(1, now - 3 * DAY), (2, now - DAY)]:
        rows = pd.DataFrame({"holder": [holder], "at": [start], "ceiling": [holder * 100]})
        client.load(f"{name}@v1", rows, start, start + DAY)
    ceiling = f"{name}@v1:ceiling"
    deadline = time.monotonic() + 60
    while not client.read(1, [ceiling])[ceiling].degraded:
        assert time.monotonic() < deadline
        time.sleep(0.1)


@pytest.fixture(scope="module")
def got(client: furrow.Client, node: Node, tmp_path_factory: pytest.TempPathFactory) -> Any:
    tmp_path = tmp_path_factory.mktemp("feast")
    client.apply({"views": [VIEW | STREAM | {"name": "feast_streamed"}]})
    define_with_a_hole(client, "feast_holed")
    define_with_a_hole(client, "feast_unguarded")

    caller = [os.environ["FEAST_PYTHON"], "-E", Path(__file__).with_name("feast_caller.py")]
    printed = subprocess.check_output([*caller, node.url, node.token, tmp_path], cwd=tmp_path, text=True)
    return json.loads(printed.splitlines()[-1])


def test_feast_gets_whole_values_and_a_degraded_one_only_with_its_mark(got: Any) -> None:
    assert got["whole"] == {"holder": [1, 2], "ceiling": [900, None]}
    assert "409" in got["unasked"]
    assert got["asked"] == {"holder": [1, 2], "ceiling": [100, 200], "is_degraded": [True, False]}
    assert got["passed on"] == {"holder": [1, 2], "twice": [200, 400], "marked": [True, False]}


def test_an_on_demand_view_gives_no_degraded_value_without_its_mark(got: Any) -> None:
    assert "409" in got["on demand"]


def test_a_view_that_declares_only_the_mark_is_looked_up_alike(got: Any) -> None:
    assert "409" in got["unguarded, unasked"]
    assert got["unguarded, asked"] == {"holder": [1, 2], "ceiling": [100, 200], "is_degraded": [True, False]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Feast asks for the mark itself, and drops it")
def test_an_on_demand_view_over_it_gives_no_degraded_value_without_its_mark(got: Any) -> None:
    assert "409" in got["unguarded, on demand"]
