# The decision log, and the gate that reads it

## Problem

A lender must be able to show what it used for a decision, years later. At 40,000 requests/s of 200 features, writing the
values down would be 64 MB/s, several times the events themselves, and waiting for any write would spend the whole 15 ms.
Three readers want different things of the log: an auditor one decision, an engineer the newest few, and the gate a sample
of live requests.

## What we chose

A decision is a row of a system table in its entity's shard, holding `as_of` and the inputs but no feature values. Reads
are repeatable, so those two replay the values; `explain` says whether the replay gave the logged score. Replication,
repair and backup needed no new code. The id spells out the entity's hash and the time, so a look-up needs no index.

| Option | Verdict |
|---|---|
| Wait for every record | Measured with one caller: p50 20.2 ms and p99 28.4 ms, against 1.0 and 2.2 ms without. Offered as `durable`, but not the default. |
| Drop records when the log falls behind | Not built. The node answers 429 instead, since a gap would be found only by an audit. |
| A Kafka topic | Not built. Scoring would depend on the broker, whose outages are when overrides and explanations are needed. |
| A second table sorted by time or reference | Not built. It would double the writes of the hottest path, for a rare query. |

## Searching a log that is sorted by entity

Each shard scans windows of time backwards, from one second, eight times wider while they hold little and narrower if one
is too crowded. A shard that stops early says how far it got, and a page ends at the highest such place, so paging is
exact whatever the limits. Three nodes and 12 shards on one shared 32-core AMD EPYC machine, 500,000 entities, three
tries each, in ms:

| Decisions in the log | Newest 20 | Newest 10,000 | One entity | The oldest, by reference |
|---|---|---|---|---|
| 100,000 | 222-331 | 356-411 | 13-20 | 30-86 |
| 1,000,000 | 110-197 | 148-343 | 7-20 | 203-263 |
| 2,000,000 | 136-144 | 188-245 | 15-19 | 653-778 |

The newest cost the same at every size. A reference alone costs the whole log, about 0.35 s a million, which would be
twenty minutes for one day at full load. This log was written in under a minute; months of it, in large segments, have
not been tried. Exporting the 2,000,400 decisions to Parquet took 80 s on a very busy machine, and gave each once.

## What it costs

On the `stored` shape at 40,000 requests/s, all event loops added to one batch for each shard. That took 1.2 µs a decision, nearly all
of it in cache lines that passed between cores. Each thread now fills a batch of its own, for about 0.3 µs, and the writer sorts the rows by shard.
The store also stopped keeping identities of decisions for reads that never come.

The goal was 3 µs a request, and is missed. In three runs, summed over three nodes: the write-ahead log 1.5-1.6 µs, applying 1.1 (1.8-2.0
before), peers 0.7, the writer 0.3-0.4, and the registry 2.1-2.2, of which about a third would be spent on an idle cluster too. With flushes and
the event loops that is about 6.5 µs. Two cuts were not made:

- Leaving out the digest, which the model and version imply, would save two fifths of the bytes. But it is the record's own evidence of what ran.
- Writing every 200 ms would halve the cuts, and double what a crash can lose.

## What went wrong

- **We expected one record a request.** 800 requests to a cold cluster left 817, because the client races a second copy
  after 8 ms and both decide. Dropping the loser would need a round trip, and a lost reply would still leave one. The log
  is therefore a superset of what callers received, and the manual says so.
- **A first version could never have passed `shadow` or `drift`:** no champion, so no answers, so no traffic. Refusals are
  logged with their inputs, so the gate replays those too.
- **Inputs that no model reads were logged unchecked.** Numbers are written without exponents, so one `1e99999` would have
  broken every page that held it. Inputs are now checked before they are logged.
- **Plain deciles hide a flag.** If 98% of a feature is 1, every edge is 1, and 0 shares its bin: the PSI stays 0 however
  common 0 becomes. A value that fills a decile now gets its own bin.
- **An export can be wrong only for nulls.** On 10,000 training rows with 15% of values null, XGBoost and LightGBM with 200
  trees and a scikit-learn pipeline with an imputer matched Python on every row to 0.00001. A scikit-learn random forest
  differed on 4,804 rows, in one case 0.56 for 0.95, with no error from anyone. That is the case for `--verify`.
