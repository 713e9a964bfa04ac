"""dealer.py WORK SCALE CLUSTER_DIR: scores dealers with many loans, one request at a time, and checks each score against SQL."""
from common import *
import collections
import duckdb, furrow, httpx, numpy as np, pyarrow as pa

info = json.loads(pathlib.Path(sys.argv[3], "cluster.json").read_text())
url, g, first = info["nodes"][0]["url"], np.random.default_rng(1), END - 90 * DAY
client = furrow.Client(url, info["token"])
EVENTS_OF_EACH = {9: 6480, 50_000: 10, 190_000: 2, 250_000: 2}


def history(loans, each):
    """A dealer's key is the number of its loans."""
    n = loans * each
    times = pa.array(np.sort(g.integers(first, END, n)) * 10**6, pa.timestamp("us", "UTC"))
    return pa.table(dict(dealer=np.full(n, loans), id=np.arange(n), time=times, loan=g.permutation(n) % loans, open=g.random(n) < 0.8, balance=g.integers(0, 10**6, n)))


rows = pa.concat_tables([history(loans, each) for loans, each in EVENTS_OF_EACH.items()])
client.apply(dict(
    sources=[dict(name="book", team="t", entity="dealer", id="id", time="time", origin=iso(first), complete_from=iso(END),
                  fields=dict(loan="long", open="boolean", balance="long"), watermark="caught_up")],
    views=[dict(name="lent", version=1, team="t", source="book", features=dict(exposure=dict(agg="sum", of="balance", latest_per="loan", where="open")))],
    gates=[dict(model="exposure", team="t", checks=dict(recorded=["review"]))]))
client.import_history("book", rows, iso(first), iso(END), available_after="1m")
client.post("/v1/models", dict(text=json.dumps(dict(name="exposure", team="t", features=["lent@v1:exposure"], model=dict(kind="linear", weights=[1], missing=0)))))
client.record("exposure", 1, "review", passed=True, evidence="a benchmark")
client.promote("exposure", 1)
truth = dict(duckdb.sql("SELECT dealer, sum(balance) FILTER (open) FROM (FROM rows QUALIFY row_number() OVER (PARTITION BY dealer, loan ORDER BY time DESC, id DESC) = 1) GROUP BY 1").fetchall())
http = httpx.Client(base_url=url, headers={"authorization": "Bearer " + info["token"]}, timeout=30)
for loans in EVENTS_OF_EACH:
    took, statuses = [], collections.Counter()
    for _ in range(200):
        began = time.perf_counter()
        answer = http.post("/v1/models/exposure/score", json=dict(entity=loans))
        took.append(round(1000 * (time.perf_counter() - began), 1))
        statuses[answer.status_code] += 1
        assert answer.is_error or answer.json()["score"] == truth[loans]
    record(who="furrow", step=f"{loans} loans", first_ms=took[0], p50_ms=sorted(took)[100], slowest_later_ms=max(took[1:]), statuses=statuses)
