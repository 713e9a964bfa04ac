# What is left of an event's cost

**Problem.** Outside the score itself, a request of `harrow` cost about 110 µs: upkeep, applying, reading Kafka, peers, logs and the registry. The aim was 70, with upkeep at 30.
**The aim is missed.** We found three faults that cost much in other cases, and about 6 µs for `harrow`. That figure is a sum of estimates, and no whole run separates it from other changes.

## What was kept

Each part ran by itself on three cores of a busy machine. Where there are three figures, the old and the new build ran side by side, three times. The ranges are of six turns each.

| Change | Before | After | µs a request, estimated |
|---|---|---|---|
| A backlog needs no look-ups while each entity keeps to one partition | 7,760 ms of applying in 20 s | 3,040 | None, unless a reader lags |
| A summary's sets of values are sorted by radix | 2,503; 2,385; 2,426 µs for a borrower's day of payments | 1,758; 1,642; 1,762 | 8 in `fraud`, and none in `harrow` |
| The nightly check reads only stretches of a large file | 564 MB and 216 to 335 ms for one file | 4 to 8 MB, and 3 to 8 ms | 4 at full size, and none in a slice |
| A load's lone rows are flushed without passing through columns | 1,512; 1,646; 1,565 ns a row | 1,180; 1,299; 1,251 | 2.3 |
| A record is parsed with fewer branches and stores | 2,306; 2,957; 2,637 ns from a fetched batch to a write | 2,125; 2,666; 2,491 | 1.5 |
| A logged byte is copied less often between nodes | Not timed | | 1 |
| Trimming the log skips the pages that have only newer records | Not timed; it took 1.1 µs | | Up to 1 |

None of them changes a stored byte or a message.

### A backlog made itself dearer

If a topic follows neither Kafka's partitioner nor ours, two partitions may hold versions of one event. Each copy ruled that out with Bloom filters of recent events.
A backlog that was older than the filters had every row looked up, on every copy. So a node that had fallen behind paid three times as much to apply an event, just when it could least afford to.

A tail now keeps the partition of each entity's newest row, in a word that appending reads anyway. The figures are from one run each of three nodes at 37,500 events a second, which saturated the cores.
Our first try had one bit for an entity with rows from several partitions. It gained nothing, since history that was posted over HTTP had set it for every entity. The bit now counts only for records from before the table's last such change.

### A sample of 1% read everything

The nightly job compares 1% of a shard's checkpoints with their rows. To draw them it went through every file, and where memory is short such a scan reads the bodies too.
At [full size](../docs/sizing.md) that would be all 33 TB of one copy, each night. It now draws stretches of about 80 entities, and reads only those.
A file of under about 650 entities is still read whole, and so are most of a slice's. A copy that takes another's checkpoints also goes through the whole file, to spread its sample.

The comparing itself remains. It took about 90 µs a borrower with 34 days of history, which is 1 µs a request, and it grows with the history on the nodes.
A store whose sample is under 20 has all its checkpoints checked, at a hundred times that. The benchmark's smaller slice is such a store, so **the slope is too low by about 10 µs,** where [we had guessed 5](upkeep-once.md#what-the-benchmark-leaves-out-or-gets-wrong).
That is by calculation from a busy machine, and holds for the baseline too.

### Sets of values

`fraud`'s medians and modes are exact, so their summaries hold every value with its count. Sorting those with a comparator was a quarter of building the payments' summaries, and listing them with a stream another ninth.
No profile of `harrow` had shown that. Half of what remains is folding, and a quarter of the folding computes the hour of each row's time, one row at a time.

## Late rows again

[An earlier try](upkeep-once.md#late-rows) had suggested that direct reads would pay if many shared one call. `experiments/upkeep-once/batched-look-ups.patch` submits 16 at a time.
We saved 600 late rows at a time over a cold run of 18 M rows, in each way by turns. In the last six pairs, a row took 33 to 44 µs of CPU with the patch, and 35 to 45 without.
A look-up starts again after each of its reads, which presumably uses up what the faults had cost. We did not count how many fell back to the page cache. It was not kept.

## Turned down

All are estimates from profiles, in µs a request.

| Option | Gain | Why not |
|---|---|---|
| Keep the part of a summary that the next one shares | 3.4 | It is one more kind of stored state, which every correction must outdate. |
| The third copy takes a merge on which two agree | 1.1 | It must wait for both. Taking costs nearly as much as merging. |
| Fold rows once for all windows | 1.4 at most | Of `harrow`'s 200 filters, few recur in another window. |
| Write the log past the page cache, to files made beforehand | 1 to 1.5 | It changes what a torn write leaves. |
| Walk Kafka's batches ourselves | 1 | It repeats the client's rules for transactions. |
| A longer beat | | Freshness has no room. |
| Several threads for one reader | None | Only parsing could move, which is a third of the thread. At 2.7 µs an event, one thread reads 370,000 a second, and [more nodes read](stream-scale.md) before that. |

## What is left, and the floor

"Measured" is from one profile of three machines of 8 cores at 40,000 requests a second, before these changes. The daily slope is from [the benchmark's set-up](upkeep-once.md).
A request brings 7.5 events, two rows of backfill and a decision, and each goes to three copies. The floors are estimates for this design, on those machines.

| µs a request | Measured | Floor | What the floor is made of |
|---|---|---|---|
| The day's flushes and merges | 15 | 9 | An event is packed, hashed and written three times on each of three copies, and unpacked as often. |
| Summaries and checkpoints | 15 | 10 | One copy folds each day's rows, and writes five records for each borrower. |
| The backfill's and decisions' flushes and merges | 14 | 7 | Nine rows each get a record, a line in an index and a hash. |
| Spills | 6 | 4 | Two thirds are the look-ups of late rows, on each copy. |
| Applying | 25 | 15 | 31 rows each wait for three to five cache misses. Even a loop that only fetches one of them took about 70 ns a row there. |
| Reading Kafka | 20 | 13 | Each event is unpacked, parsed and encoded once. Kafka's client takes 5. |
| Peers and logs | 14 | 9 | An event's 62 bytes cross TLS up to three times, and are synced three times. |
| The registry | 6 | 5 | A tick for each beat |
| **All** | **115** | **72** | |

The first two rows lack the 10 µs by which the slope is too low.

Every one of those profiles is flat, and no single step that is left takes over 5 µs. At 20,000 requests a second, about 25 µs of all this is paid for each beat and not for each event.
A total of 100 µs for a request would need another design, in which only one copy indexes and merges, and the others keep its files and the log. It would give up the copies' check of each other's merges, and their readiness to serve at once.
