import os
import subprocess
from datetime import UTC, datetime
from pathlib import Path

import pandas as pd
import pytest
from conftest import ROOT, running

import furrow

COUNT = "visit_counts@v1:count"
DEFINITIONS = """
sources:
  - {name: visits, team: cards, entity: borrower, id: id, time: at, watermark: caught_up,
     complete_from: 2020-01-01T00:00:00Z}
views:
  - {name: visit_counts, version: 1, team: cards, source: visits, features: {count: {agg: count, window: 1d}}}
"""


def test_values_across_an_accepted_gap_are_marked(tmp_path: Path) -> None:
    definitions = tmp_path / "definitions.yaml"
    definitions.write_text(DEFINITIONS)
    with running(tmp_path / "original") as node, furrow.Client(node.url, node.token) as original:
        original.apply(definitions)
        original.ingest("visits", pd.DataFrame({"borrower": [1], "id": [1], "at": [datetime.now(UTC)]}))
        environment = os.environ | {"FURROW_URL": node.url, "FURROW_TOKEN": node.token}
        subprocess.run([ROOT / "furrow", "backup", tmp_path / "backup"], check=True, env=environment)

    restored = running(tmp_path / "restored", "--restore", tmp_path / "backup")
    with restored as node, furrow.Client(node.url, node.token) as client:
        [gap] = client.gaps("visits")
        assert (gap.status, gap.cause, gap.end) == ("open", "restore", gap.opened_at)
        labels = pd.DataFrame({"borrower": [1], "event_time": [gap.opened_at]})
        assert client.read(1, [COUNT])[COUNT].status == "not_available"
        with pytest.raises(furrow.FurrowError, match="has a gap"):
            client.training_set(labels, {"n": COUNT})
        assert [one["id"] for one in client.export("visits", tmp_path / "out")["gaps"]] == [gap.id]

        client.confirm_restore(reason="nothing else followed the backup")
        client.accept_gap(gap.id, reason="gone for good")
        value = client.read(1, [COUNT])[COUNT]
        assert (value.value, value.degraded) == (1, True)
        assert client.training_set(labels, {"n": COUNT}).to_pandas()["_degraded"].tolist() == [True]

        assert client.discard_rejects("visits", reason="there are none") == 0
        assert client.get("/v1/audit")["entries"][0]["action"] == "discard_rejects"
        assert client.gaps()[0].status == "accepted"

        client.reopen_gap(gap.id, reason="nothing was lost")
        assert client.gaps()[0].status == "open"
        client.close_gap(gap.id, reason="nothing was lost")
        assert not client.read(1, [COUNT])[COUNT].degraded
