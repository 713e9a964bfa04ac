# What an erasure is

**Problem.** A lender must forget a borrower on request, about 3,000 times a month. Furrow promised that a read never changes, and kept
a borrower's rows in runs, summaries, cached rows, live folds, logs and an archive. Rewriting those takes weeks, and answers must be right in 5 s.

**Rule.** An erasure is one registry entry, at the instant E. A read of the key before E is gone. After E, no read sees a row that is dated
or was accepted by E. So dropping the bytes changes no answer, and each copy may do it when it likes. `core/ErasedRows` has the rule.

## Where it is kept

| Option | For | Against |
|---|---|---|
| Staged in the shards, like a load | The catalog stays empty | A composite key's rows are in every shard. It needs all shards up, and a split, a repair and a restore must each carry it. |
| A key for each entity, destroyed | No rewriting | A lost key loses data, and blocks share dictionaries |
| **A digest in the catalog** | Splits, old disks and lagging copies need nothing new, and a restore copies it like a revocation | It grows for ever |

Five years are 180,000 erasures: 5.6 MB in a snapshot, 1.2 s to decode on a cold JVM, and an estimated 9 MB of heap for each catalog. Authors and reasons stay in the audit log,
which moves to the annex. An entry has 24 bits of the key's hash, so that a purge finds the files and 99% of look-ups compute no digest.
Half of the digest is of the hash alone, because a decision's id has nothing else once its record is purged. The salt is no secret: every node must recognise the key.

## Where rows are hidden

The first plan cut windows at E in the evaluator. That misses a row that was accepted before E and dated after it, and every path that is not the evaluator's:
history, portfolios' keys, a load's comparison. So `Visibility` treats those rows as never accepted. An erased key uses no summary, live fold or cached row again.
A read checks twice, since a training set holds its catalog while a purge runs. Digests of copies stay physical, because runs cache theirs.

Streamed rows are dropped before the log, and again when applied. A load's can't be, since it is published only with the count that its loader sent. Each becomes
a retraction under a placeholder key. A chunk that is staged before an erasure and sent again after it is then counted twice, and the load is refused.

## Rows dated ahead

A window that starts after E can lack such a row, and at first was not marked. Marking through E plus `max_future` is simple, but marks an hour
even where no row was ahead. Instead the node asks the key's shards for their tables' newest event time, and the entry keeps the difference. A silent shard counts as `max_future`.
One hole is left: a row that is accepted during that call, and dated beyond every other row, is erased without widening the mark.

## A node that is cut off

It was promised to answer old instants for five minutes, and it can't hear of an erasure. Refusing after 5 s everywhere takes that from clusters that never erase.
Refusing to erase while a node is away blocks a legal duty on an outage. So a cluster gives up the five minutes with its first erasure, and only that first one can be missed.

## Measured

Three nodes on a shared machine, with no rows.

| | |
|---|---|
| 3,000 erasures, 8 at a time | 12 s; 7 s before the shards were asked |
| One at a time, over HTTP | 25 ms each |
| Reads on another node, straight after each of 3,300 | All 410 |
| The 25 look-ups of one score, in a loop | Nothing with no erasure, 0.1 µs with 3,000, and 0.7 µs with 180,000; 1.8 µs with a quarter of the buckets |

## What tests found

- A reload was refused for removing the erased row: the comparison heeded the erasure in one of its two `Visibility` objects.
- The console's borrower page would have failed whole on the 410 of its decision search.
- Rejects and loads' examples were listed until the purge.
