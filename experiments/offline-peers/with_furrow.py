"""with_furrow.py WORK SCALE CLUSTER_DIR STEP...: times steps on a running local cluster, with `furrow` on PATH.

The steps, in order: import apply load stored pystored draft export many pyimport. Each scale needs its own cluster.
"""
from common import *
import shutil, subprocess
import duckdb, furrow, pandas as pd

info = json.loads(pathlib.Path(sys.argv[3], "cluster.json").read_text())
os.environ.update(FURROW_URL=",".join(node["url"] for node in info["nodes"]), FURROW_TOKEN=info["token"])
client = furrow.Client()
step = lambda name: timed(f"furrow{len(info['nodes'])}", name, [node["pid"] for node in info["nodes"]])
stored = {column: f"g{g}@v1:{column}" for g, columns in GROUPS.items() for column in columns}
listed = lambda features: ",".join(f"{name}={ref}" for name, ref in features.items())
SOURCE = dict(name="events", team="t", entity="borrower_id", id="event_id", time="event_time", origin=iso(START), complete_from=iso(END),
              fields=dict(kind="string", channel="string", mcc="long", amount="long"), watermark="caught_up")
DRAFT = dict(views=[dict(name="spend", version=2, team="t", source="events",
                         features=dict(draft=dict(agg="sum", of="amount", where="channel == 'web' && mcc > 15", window="60d")))])
os.chdir(DATA)


def cli(*args):
    done = subprocess.run(["furrow", *map(str, args)], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def saved(name, value):
    pathlib.Path(name).write_text(json.dumps(value))
    return name


def do_import():
    client.apply(dict(sources=[SOURCE],
                      views=[dict(name=f"g{g}", version=1, team="t", entity="borrower_id", time="event_time", max_lag="30d",
                                  features={c: "double" if i % 5 == 0 else "long" for i, c in enumerate(columns)}) for g, columns in GROUPS.items()],
                      gates=[dict(model="risk", team="t", checks=dict(auc=dict(min=0.6)))]))
    with step("import events"):
        cli("import", "events", "events", "--from", iso(START), "--to", iso(END), "--available-after", f"{DELAY}s")
    with step("import snapshots"):
        for g in GROUPS:
            cli("import", f"g{g}@v1", f"g{g}-history.parquet", "--from", iso(START), "--to", iso(END - DAY), "--available-after", f"{DELAY}s")


def do_apply():
    features = {f"{agg}{i}_{w}d": dict(agg=agg, where=condition(terms, "==", " && "), window=f"{w}d")
                | ({} if agg in ("count", "time_since_last") else dict(of="mcc" if agg == "count_distinct" else "amount"))
                for i, (agg, terms) in enumerate(MEASURES) for w in WINDOWS}
    with step("apply"):
        cli("apply", saved("spend.json", dict(views=[dict(name="spend", version=1, team="t", source="events", features=features)])))


def do_load():
    with step("load"):
        for g in GROUPS:
            cli("load", f"g{g}@v1", f"g{g}-today.parquet", "--from", iso(END - DAY), "--to", iso(END))


def do_stored():
    with step("stored"):
        cli("training-set", "labels.parquet", "--features", listed(stored), "--out", "furrow-stored.parquet")


def do_draft():
    with step("draft"):
        cli("training-set", "labels.parquet", "--definitions", saved("draft.json", DRAFT), "--features", "draft=spend@v2:draft", "--out", "furrow-draft.parquet")
    labels = pd.read_parquet("labels.parquet")
    with step("draft, Python"):
        client.training_set(labels, dict(draft="spend@v2:draft"), definitions=DRAFT).to_pandas()


def do_pyimport():
    """It stores the events a second time."""
    client.apply(dict(sources=[SOURCE | dict(name="again")]))
    events = pd.read_parquet("events")
    with step("import events, Python"):
        client.import_history("again", events, iso(START), iso(END), available_after=f"{DELAY}s")


def do_pystored():
    labels = pd.read_parquet("labels.parquet")
    with step("stored, Python"):
        client.training_set(labels, stored)


def do_export():
    with step("export"):
        cli("export", "events", "--out", "exported")
    columns = "borrower_id::BIGINT, event_id::BIGINT, event_time, kind, channel, mcc, amount"
    ours, given = (duckdb.sql(f"SELECT count(*), sum(hash({columns})) FROM '{folder}/*.parquet'").fetchall() for folder in ("exported", "events"))
    assert ours == given
    shutil.rmtree("exported")


def do_many():
    keys = random.Random(2).choices(range(BORROWERS), k=120_000)
    with step("read_many") as more:
        more.update(latencies(lambda n: client.read_many(keys[n * 1000:(n + 1) * 1000], stored), 60))


for name in sys.argv[4:]:
    globals()[f"do_{name}"]()
