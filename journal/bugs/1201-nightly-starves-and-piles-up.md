# `nightly` starves and piles up on full cores

Partly fixed. **Found by** a tester (a model), with `furrow faults local`.

**How it showed.** With `--archive --seed 51 --faults 9`, calls had no answer for three minutes, and the last scrub timed out. Calls also went
unanswered with `--erasures --seed 12010 --faults 5 --nodes 3 --ease 3 --ballast 300`. No value was wrong.

| Cause, from the nodes' thread dumps and CPU accounts | Fix |
|---|---|
| Each call queued a renewal and a check for every shard, which stayed when its client gave up and asked again. | `SharedJobs`: callers share a job that has yet to begin. So do purges' renewals and scrubs. |
| The one merging thread, at nice 10, got about 1% of a core. | `YieldingPool`: while a pool gets under a tenth of what it asks for, a thread that does not yield takes its jobs too. |
| A yielding thread that another one started had nice 19. | The value counts from the main thread's. |
| Each copy in turn held the upkeep's thread while its flush waited, and then queued again for its check. | All flush first, and checks have their own threads. |
| The full scrub read chapters and bases one by one. | It reads four chapters, or 32 bases, at once. |

**Runs,** each on eight cores that other work shared.

| Build | Seed | Result |
|---|---|---|
| Before | 51 | Failed: 20 calls unanswered, the first of them sent at the second fault, and the scrub |
| Without the fourth fix | 51 | Failed: 8 calls. Stopped at the eighth fault. |
| With all | 51 | Failed: 7 calls, and the scrub. Those before the sixth fault took at most 34 s. |
| With all | 12010 | Failed: 4 calls |

**Tests.** `SharedJobsTest` and `YieldingPoolTest`. The last two fixes have none of their own.

**Cost.** On a machine with no CPU to spare, one thread of each such pool competes with scoring; not measured. A scrub holds up to four registries in memory.

## Clients gave up on a node that was at work

A client waited 60 s, and its caller's retry started over, so a longer run was never answered.

**Fix.** Both clients wait up to 12 hours for a nightly run, a scrub or the start of a backup. The Java client's timeout limits only silence, and a row of failed attempts.
A node waits as long for another's shard, where it waited an hour. A purge also [waited for flushes](1430-purge-waits-for-flush-turns.md).

| Build | Seed | Also on its eight cores | Result |
|---|---|---|---|
| Before | 12010 | Thread dumps | Passed. One attempt timed out, and calls took up to 85 s. |
| The Java client waits | 51 | A build and tests, for two minutes | Failed: 3 calls. Others were answered after up to 146 s. Stopped during the last scrub. |
| With all | 51 | Builds and acceptance tests, for seven minutes or more | Failed: 8 calls, three findings on availability, and [a node ran out of heap](1431-node-out-of-heap-in-archive-run.md). Others were answered after up to 275 s. |
| With all | 12010 | Nothing | Passed |

**Left.** Seed 51 still fails. Its rounds come 10,000 times as fast and fill the cores, and dumps show the upkeep waiting for flushes. A run then takes minutes, and starts over
whenever a fault restarts its node. Runs whose callers have gone go on: one dump had 19. The last scrub was reading files, on two nodes at once.
Not tried: a retry that takes up its first attempt's run, and seed 51 on idle cores.

**Tests.** `LongJobTest`, of which two failed without the fix, and one in `test_retries.py`, which did too. The wait between nodes has none.

**Cost.** A job that hangs on a live node holds its caller for 12 hours, as does a frozen node if a Python client knows no other. The fault test checks its limits between calls, so they no longer end one slow call.

## A run started over when its node restarted

A node checked its own copies first, so with three nodes one did all the work, and a restart lost it all.

**Fix.** From level 6 on, a shard's members tell each other when a run has done it. A run is known by its caller's idempotency key, or by when it came due, until it has ended.
Another attempt, on any node, does only the shards that are left, and joins those under way on its own node. The notes are in memory, so a restart of all members still loses them.

**Test.** `NightlyRetryTest`. It kills the node during a run.
