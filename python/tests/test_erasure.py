from datetime import UTC, datetime, timedelta
from pathlib import Path

import pandas as pd
import pytest

import furrow

COUNT = "leaver_counts@v1:count"
DEFINITIONS = """
sources:
  - {name: leavers, team: cards, entity: leaver, id: id, time: at, watermark: caught_up,
     complete_from: 2020-01-01T00:00:00Z}
views:
  - {name: leaver_counts, version: 1, team: cards, source: leavers,
     features: {count: {agg: count, window: 1d}}}
"""


def test_an_erased_entity_is_gone_from_reads_and_training_sets(client: furrow.Client, tmp_path: Path) -> None:
    definitions = tmp_path / "definitions.yaml"
    definitions.write_text(DEFINITIONS)
    client.apply(definitions)
    client.ingest("leavers", pd.DataFrame({"leaver": [1, 2], "id": 1, "at": datetime.now(UTC)}))

    erased_at = client.erase("leaver", 1, reason="asked")

    before = erased_at - timedelta(microseconds=1)
    with pytest.raises(furrow.FurrowError) as refusal:
        client.read(1, [COUNT], as_of=before)
    assert refusal.value.code == "gone"
    labels = pd.DataFrame({"leaver": [1, 2, 1], "event_time": [before, before, erased_at]})
    rows = client.training_set(labels, {"n": COUNT}).table.select(["n", "_gone", "_degraded"])
    assert rows.to_pydict() == {
        "n": [None, 1, 0],
        "_gone": [True, False, False],
        "_degraded": [False, False, True],
    }
    [listed] = client.erasures()
    assert (listed.accepted_at, listed.entity_type, listed.reason) == (erased_at, "leaver", "asked")
