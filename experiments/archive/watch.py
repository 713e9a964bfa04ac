"""Gives a benchmark's cluster an archive. While its days pass, notes a node's disk and makes decisions."""

import contextlib
import json
import random
import sys
import time
from pathlib import Path

from cluster import BORROWERS, Cluster

folder = Path(sys.argv[1])
has_archive = False
while True:
    time.sleep(2)
    with contextlib.suppress(OSError, IndexError):
        cluster = Cluster(folder / "bench/cluster")
        if not has_archive:
            cluster.call("/v1/archive", {"url": "s3://furrow/harrow", "restore_window": "0s"})
            has_archive = True
        status = cluster.call("/v1/status")
        stored = cluster.call("/v1/simulation/cache")["stored_bytes"]
        with (folder / "disk.tsv").open("a") as out:
            reads = cluster.metric("furrow_archive_reads_total")
            print(status["time"][:10], stored, status["archive"]["archived_bytes"], reads, sep="\t", file=out)
        model = random.choice(cluster.call("/v1/models")["models"])["name"]
        answer = cluster.call(f"/v1/models/{model}/score", {"entity": random.choice(BORROWERS)})
        with (folder / "decisions.jsonl").open("a") as out:
            print(json.dumps(answer), file=out)
