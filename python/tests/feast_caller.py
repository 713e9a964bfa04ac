"""Writes and looks up with Feast's own client, and prints what it got: feast_caller.py URL TOKEN FOLDER."""

import json
import sys
from datetime import UTC, datetime, timedelta
from typing import Any

import pandas as pd
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.feature_view import DUMMY_ENTITY
from feast.on_demand_feature_view import on_demand_feature_view
from feast.types import Bool, Int64

url, token, folder = sys.argv[1:]
store = FeatureStore(
    config=RepoConfig(
        project="lending",
        provider="local",
        registry=f"{folder}/registry.db",
        online_store={"type": "remote", "path": url},
        auth={"type": "kubernetes", "user_token": token},
        entity_key_serialization_version=3,
    )
)
holder = Entity(name="holder", join_keys=["holder"], value_type=ValueType.INT64)
store.registry.apply_entity(holder, store.project)
for name in ("feast_streamed", "feast_holed"):
    view = FeatureView(
        name=name,
        entities=[holder],
        schema=[
            Field(name="holder", dtype=Int64),
            Field(name="ceiling", dtype=Int64),
            Field(name="is_degraded", dtype=Bool),
            Field(name="refuse_degraded", dtype=Bool),
        ],
        source=FileSource(path="unused.parquet", timestamp_field="event_timestamp"),
    )
    store.registry.apply_feature_view(view, store.project)


@on_demand_feature_view(sources=[view], schema=[Field(name="thrice", dtype=Int64)])
def tripled(rows: pd.DataFrame) -> pd.DataFrame:
    return pd.DataFrame({"thrice": 3 * rows["ceiling"]})


@on_demand_feature_view(
    sources=[view[["ceiling", "is_degraded"]]],
    schema=[Field(name="twice", dtype=Int64), Field(name="marked", dtype=Bool)],
)
def doubled(rows: pd.DataFrame) -> pd.DataFrame:
    return pd.DataFrame({"twice": 2 * rows["ceiling"], "marked": rows["is_degraded"]})


# As the manual of release 0.4.0 had it.
unguarded = FeatureView(
    name="feast_unguarded",
    entities=[holder],
    schema=[field for field in view.schema if field.name != "refuse_degraded"],
    source=view.batch_source,
)
store.registry.apply_feature_view(unguarded, store.project)


@on_demand_feature_view(sources=[unguarded], schema=[Field(name="half", dtype=Int64)])
def halved(rows: pd.DataFrame) -> pd.DataFrame:
    return pd.DataFrame({"half": rows["ceiling"] // 2})


store.registry.apply_entity(DUMMY_ENTITY, store.project)
store.registry.apply_feature_view(doubled, store.project)
store.registry.apply_feature_view(tripled, store.project)
store.registry.apply_feature_view(halved, store.project)


def look_up(*features: str) -> dict[str, Any] | str:
    try:
        return store.get_online_features(list(features), [{"holder": 1}, {"holder": 2}]).to_dict()
    except Exception as refusal:
        return str(refusal)


row = {"holder": 1, "ceiling": 900, "is_degraded": False, "refuse_degraded": False}
store.write_to_online_store(
    "feast_streamed", pd.DataFrame([row | {"event_timestamp": datetime.now(UTC) - timedelta(hours=1)}])
)
got = {
    "whole": look_up("feast_streamed:ceiling"),
    "unasked": look_up("feast_holed:ceiling"),
    "asked": look_up("feast_holed:ceiling", "feast_holed:is_degraded"),
    "on demand": look_up("tripled:thrice"),
    "unguarded, unasked": look_up("feast_unguarded:ceiling"),
    "unguarded, asked": look_up("feast_unguarded:ceiling", "feast_unguarded:is_degraded"),
    "unguarded, on demand": look_up("halved:half"),
    "passed on": look_up("doubled:twice", "doubled:marked"),
}
print(json.dumps(got))
