# `furrow faults --archive` could pass without restoring anything

**Who found it.** A tester (a model).

**How it showed.** Seeds 51 and 751 passed with no restore from the archive.

**Cause.** Only the fault `ARCHIVE_AWAY` noted a restore point, and a short run may not draw it.

**Fix.** A run that has noted none awaits one after its last fault.

**Test.** `ArchiveRunTest`.

## What the checker left out

It judged no purge's bytes, `readers`, retention, deletion from a view, monitor or fault during a restore. `--governance` now does, and other runs draw as before.

**Tests.** `PurgeCheckTest`, `ReadersCheckTest`, `RetentionCheckTest`, `DeletionCheckTest` and `MonitorCheckTest` plant lies in made-up histories.
`GovernanceRunTest` makes a real run, and then forges its restored rows.

**Runs.** All were on three nodes, on a machine of 32 cores with a load of about 200.

| Run | Seed and faults | Outcome |
|---|---|---|
| 1 | 1: `KILL_ALL`, `ARCHIVE_AWAY`, `OLD_DISK` | **Failed.** The view was not declared a change feed, and got a gap. Retried nightly runs queued behind the archive's sweeps for over 3 minutes, so one client now starts them. A node's log showed [a bug](1150-longer-window-reports-losses.md). |
| 2 | 1: `KILL_ALL`, `PAUSE`, `OLD_DISK` | **Stopped,** with nothing purged after 4 minutes. The restore window had been shortened after the start, and older restore points stayed. The cluster is now founded with the short one. |
| 3 | The same | Passed in 236 s, but with only two erasures. They no longer wait for a purge. |
| 4 | The same | **Stopped** after 7 minutes, before its verdict. The last purge took 227 s. The clients now stop before it, and it gets 10 minutes, not 5. |
| 5 | 2: six kills, restarts, pauses and empty disks, under the wide workload | **Failed,** and stopped before its verdict: that workload's nightly runs got no answer for 3 minutes. `--governance` now implies `--narrow`. |
| 6 | As 2 | Passed in 166 s, with 10 erasures. |

**Open.** In run 4 the archive took 15 to 60 s for each purge, and `furrow nightly` waits for all that are due. The cause was not profiled.
So purges were struck by faults, but in runs 1 to 4 none was called `purged` before the last fault had ended. [Testing](../../docs/internals/testing.md#not-covered) lists what is still not covered.
