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

**Left.** A client waits 60 s and then asks another node, which starts over, so a run that takes longer is never answered. Under seed 12010 the
purge alone took longer. Not tried: a retry that takes up its first attempt's run, whichever node it reaches.

**Tests.** `SharedJobsTest` and `YieldingPoolTest`. The last two fixes have none of their own.

**Cost.** On a machine with no CPU to spare, one thread of each such pool competes with scoring; not measured. A scrub holds up to four registries in memory.
