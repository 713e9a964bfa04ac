"""See the script measure. Each part starts the nodes anew, so that nothing is cached."""

import hashlib
import json
import os
import random
import shutil
import subprocess
import sys
import time
from datetime import datetime, timedelta
from pathlib import Path

from cluster import BORROWERS, Cluster

folder = Path(sys.argv[1])
decisions = [json.loads(line) for line in (folder / "decisions.jsonl").read_text().splitlines()]
first_day = datetime.fromisoformat(decisions[0]["as_of"])
days = (datetime.fromisoformat(decisions[-1]["as_of"]) - first_day).days


def furrow(*arguments: object) -> None:
    subprocess.run([os.environ["FURROW"], *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def start(home: Path, *options: object) -> Cluster:
    furrow("cluster", "start", "--dir", home, *options)
    os.environ["FURROW_CA"] = str(folder / "bench/cluster/identity/ca.pem")
    return Cluster(home)


def archived() -> Cluster:
    home = folder / "bench/cluster"
    if not home.exists():
        shutil.copytree(folder / "bench/prepared/cluster", home)
    return start(home)


def timed(cluster: Cluster, what: str, path: str, body: object = None) -> dict[str, object]:
    reads, began = cluster.metric("furrow_archive_reads_total"), time.monotonic()
    answer: dict[str, object] = cluster.call(path, body)
    took = time.monotonic() - began
    print(f"{what}: {took * 1000:.0f} ms, {cluster.metric('furrow_archive_reads_total') - reads:.0f} reads")
    return answer


def replay() -> None:
    """They are over 40 days apart, so no two share a file."""
    for kind in ("replay", "explain"):
        cluster = archived()
        for day in range(days - 365 if days > 395 else 33, days - 40, 45):
            old = next(d for d in decisions if datetime.fromisoformat(d["as_of"]) > first_day + timedelta(day))
            score = f"/v1/models/{old['model']}/score"
            cluster.call(score, {"entity": BORROWERS[0], "as_of": decisions[-1]["as_of"]})  # Loads the model.
            explain = f"/v1/decisions/{old['decision_id']}"
            if kind == "explain":
                assert timed(cluster, f"explain, day {day}", explain)["reproduced"]
            else:
                timed(cluster, f"replay, day {day}", score, {"entity": random.choice(BORROWERS), "as_of": old["as_of"]})
        furrow("cluster", "stop")


def train(cluster: Cluster, where: str, kind: str) -> None:
    """In the sparse set no two labels share an event, as in a sample of a real population."""
    rng = random.Random(1)
    sets = {
        "warm-up": [(b, days - rng.random()) for b in BORROWERS for _ in range(50)],
        "sparse": [(b, day + rng.random()) for b in BORROWERS for day in range(31, days - 42, 32)],
        "dense": [(b, rng.uniform(31, days - 42)) for b in BORROWERS for _ in range(250)],
    }
    for name in ("warm-up", kind):
        labels = sets[name]
        rng.shuffle(labels)
        rows = "".join(f"{b},{(first_day + timedelta(day)).isoformat()}\n" for b, day in labels)
        (folder / "labels.csv").write_text("borrower_id,event_time\n" + rows)
        out = folder / "set.csv"
        out.unlink(missing_ok=True)
        before = [cluster.metric(f"furrow_archive_{m}_total") for m in ("reads", "read_bytes")]
        began = time.monotonic()
        furrow("training-set", folder / "labels.csv", "--model", decisions[0]["model"], "--version", decisions[0]["version"], "--out", out)
        took = time.monotonic() - began
        reads, read = (cluster.metric(f"furrow_archive_{m}_total") for m in ("reads", "read_bytes"))
        print(
            f"{where}, {name}: {len(labels)} rows in {took:.1f} s, {reads - before[0]:.0f} reads of",
            f"{(read - before[1]) / 1e6:.0f} MB, live heap {cluster.metric('jvm_gc_live_data_size_bytes') / 3e6:.0f} MB a node,",
            hashlib.sha256(out.read_bytes()).hexdigest()[:12],
            flush=True,
        )
    furrow("cluster", "stop")


def local() -> Cluster:
    home = folder / "local"
    if not home.exists():
        archived()
        furrow("backup", folder / "backup")
        furrow("cluster", "stop")
        start(home, "--restore", folder / "backup", "--nothing-lost=a trial")
        furrow("nightly")  # Builds the checkpoints.
        furrow("cluster", "stop")
        described, original = (json.loads((c / "cluster.json").read_text()) for c in (home, folder / "bench/cluster"))
        described["jvm_options"] = [option for option in original["jvm_options"] if "simulateFrom" not in option]
        (home / "cluster.json").write_text(json.dumps(described))
    return start(home)


for part in sys.argv[2:] or ["replay", "archived", "local"]:
    if part == "replay":
        replay()
    else:
        for labels_kind in ("sparse", "dense"):
            train(archived() if part == "archived" else local(), part, labels_kind)
