# Tests whose premises held only usually

**Found by** a run of `.ci/run` that failed one test of 4,799, on a commit that had just passed.

## A forgery that needed a coincidence

`WideWorkloadTest` records a run of random traffic, spoils its history in 57 ways, and expects the checker to object to each.
`PARTS_OF_AN_OLDER_TICK` moved every shop's rows 100 ms back, so that a score of that shop would lack one. That needs a row accepted within 100 ms after a score of the same shop.

The failed run's history had 153 such scores and 216 rows, over 48 shops and 19 s, which gives about 3.6 such pairs. It had two. One row was a redelivery, and the other was dated 0.6 s ahead, so neither changed a sum.
The checker and the product were right. With about 2.5 useful pairs to a run, the arithmetic has the test fail once in twelve runs.

| Option | Verdict |
|---|---|
| Move the rows further | It makes the lie coarser, and failure only rarer |
| Forge a history that is kept in the repository | It can't fail by chance, but takes 14 MB, goes stale with each change of the workload, and no longer shows that today's workload gives the checks something to judge |
| Make the coincidence | **Chosen.** The forgery adds one row at the very instant of the last such score. That lie is finer: one score lacks one instant |

## The rest of the kind

Each forgery was replayed on four recorded histories, with all its findings counted. Most have hundreds. These had the fewest:

| Forgery | Needs | Findings |
|---|---|---|
| `BAD_RECORDS_LOST` | A committed bad record | 4 to 8 |
| `ROLLBACKS_TO_THE_FIRST` | A rollback to another version | 9 to 16 |
| `LOST_REASONS` | A score set's row with reasons | 16 to 22 |
| `HIDDEN_SILENT_PRODUCER` | A score within the 3 s for which a silence is tolerated | 16 to 72 |

A slow machine makes fewer of each. The checker's own demands are of the same kind: each kind of call must have succeeded, and a live fold must have served a read, which a run on four saturated cores once missed.
So these are now premises, which the recorder ticks off. After the last fault the clients go on until all are met, within the minute that they already had. A run that still lacks one fails as before.

## Others

| Test | Cause | Fix |
|---|---|---|
| `FurrowClientTest.nodesThatShed...`, 1 in 180 on busy cores | After 1,000 calls a busy key's calls go to two other copies, each with its own throttle. The test took one answer to mean that both had recovered | The second half asks for a quiet key, which keeps to one node |
| `SlowElectionTest`, by reading | The lag began at a node's newest time, which can be older than the test's stopwatch. A heartbeat can also miss a shard that is starting | The lag begins at an instant stamped after the stopwatch started, and the watermark is awaited. The slack fell from 500 ms to 200. With the old bug planted it failed one run of two, so it catches that only at times |
| `ReliefTest`, by reading | A loop that loses its core looks saturated, and its crew then has no spare | It waits for a spare before the burst |
| `UnfitLeaderTest`, by reading | It needs `strace`, which `.ci/run` did not install | It does now |

The client's test then passed 150 of 150. `BrokenLinkTest` had failed once under load, and left no log. It passed four runs on four crowded cores, so that cause is unknown.
