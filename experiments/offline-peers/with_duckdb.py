"""with_duckdb.py WORK SCALE STEP...: the same sets in plain SQL, from the Parquet files, in the labels' order. Steps: import stored draft."""
from common import *
import duckdb

os.chdir(DATA)
db = duckdb.connect()
db.execute(f"SET threads={CORES}; SET memory_limit='16GB'; SET max_temp_directory_size='1GB'; SET TimeZone='UTC'")
copy = lambda query, name: db.execute(f"COPY ({query}) TO 'duckdb-{name}.parquet' (COMPRESSION zstd)")
within = lambda days: f"e.event_time > l.event_time - INTERVAL {days * DAY} SECOND"
known = f"e.borrower_id = l.borrower_id AND e.event_time <= l.event_time - INTERVAL {DELAY} SECOND"


def do_import():
    db.execute("ATTACH 'copy.duckdb' AS copy")
    with timed("duckdb", "import events"):
        db.execute("CREATE TABLE copy.events AS FROM 'events/*.parquet' ORDER BY borrower_id, event_time; CHECKPOINT copy")
    with timed("duckdb", "import snapshots"):
        for g in GROUPS:
            db.execute(f"CREATE TABLE copy.g{g} AS FROM 'g{g}-history.parquet' ORDER BY borrower_id, event_time; CHECKPOINT copy")
    with timed("duckdb", "load"):
        for g in GROUPS:
            db.execute(f"INSERT INTO copy.g{g} FROM 'g{g}-today.parquet'; CHECKPOINT copy")
    db.execute("DETACH copy")
    os.remove("copy.duckdb")


def do_stored():
    """The as-of join takes only keys and times, and the wide rows follow by equality."""
    picks = " ".join(f"ASOF LEFT JOIN (SELECT borrower_id, event_time, event_time + INTERVAL {DELAY} SECOND AS known FROM 'g{g}-history.parquet') k{g} "
                     f"ON k{g}.borrower_id = l.borrower_id AND k{g}.known <= l.event_time" for g in GROUPS)
    wide = " ".join(f"LEFT JOIN 'g{g}-history.parquet' g{g} ON g{g}.borrower_id = p.borrower_id AND g{g}.event_time = p.t{g}" for g in GROUPS)
    with timed("duckdb", "stored"):
        db.execute(f"CREATE TABLE p AS SELECT l.*, {', '.join(f'k{g}.event_time AS t{g}' for g in GROUPS)} FROM 'labels.parquet' l {picks}")
        copy(f"SELECT p.* EXCLUDE (t0, t1, t2, t3), {', '.join(STORED)} FROM p {wide} ORDER BY row", "stored")


def do_draft():
    with timed("duckdb", "draft"):
        copy("SELECT l.*, coalesce(sum(amount)::BIGINT, 0) AS draft FROM 'labels.parquet' l LEFT JOIN "
             f"(FROM 'events/*.parquet' WHERE channel = 'web' AND mcc > 15) e ON {known} AND {within(60)} GROUP BY ALL ORDER BY row", "draft")


for name in sys.argv[3:]:
    globals()[f"do_{name}"]()
