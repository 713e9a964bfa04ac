# One team's flood of reads stops the registry where cores are short (partly fixed)

**Found by** a tester (a model).

**How it showed.** Three nodes shared eight cores. One reader pipelined reads of an entity with 20,000 events, its history, the catalog and the status. The registry lost its leader,
and no team could write for up to 23 s. The reader got 503s, and few 429s or none. Nothing was lost or answered wrongly. With two cores for each node alone, writes paused for under a second.

**Causes.** An engineer (a model) made flight recordings of three nodes on four cores, which other work used too.

1. `peer` and `http` threads waited up to 1.8 s for a `FairPool`'s lock, and `read` threads 1.1 s for that of `SlowRequests`. The `excess` threads take those locks too, and they yield, so on a busy machine they go long without a core.
2. All lanes shared the `peer` threads, so Raft and the heartbeats waited with them.
3. Each call of the status asked every node on the control lane, and started a rehearsal on each as the cluster's own work, which has no share. Nothing bounded how many did so at once.
4. The flood keeps a dozen threads of each node computing. Every step of a heartbeat then waits for a core, and each node stands still for a third of the time, in collections or on the way to them.

**Fix,** of the first three.

1. A task is handed to a `FairPool` through a queue without a lock. Only the pool's own threads lock its `FairQueue`. `SlowRequests` has no lock.
2. The control lane has a thread of its own at both ends. The caller names its lane in the handshake, and the listener moves the connection before it signs, while no message can be under way.
3. A node takes one look at the status at a time. Those who ask during a look share the next (`SharedLook`).

**Result.** Three runs of each build in turn, with the machine's load at 90 to 150 on 32 cores. Each flood lasted 10 s. `SlowRequests` still had its lock.

| Requests pipelined on each connection | Longest pause of writes before, in s | After | Longest pause of scores before | After |
|---|---|---|---|---|
| 64 | 10, 10, 7.9 | 2.1, 3.1, 4.8 | 4.9, 4.3, 4.1 | 0.7, 1.7, 1.6 |
| 8 | 6.5, 9.5, 10 | 1.4, 7.8, 4.8 | 0.5, 1.2, 2.8 | 0.3, 0.7, 0.5 |
| 1 | 1.2, 1.9, 2.3 | 1.0, 1.2, 1.3 | 0.2, 0.1, 0.3 | 0.2, 0.2, 0.2 |

In all, 501 writes were refused before and 92 after. The script, which allows no failed call, held in 2 floods of 9 before and in 4 after.

**Failed attempts.** The control lane's thread did not help alone, nor with the first fix. Without their niceness, threads reach a safepoint sooner, but writes stopped longer, in four floods of four.
With two `excess` threads, writes paused for 1.2 to 5 s, and the script held in 2 floods of 6. That would also cost a team most of its reads from disk, so it was not kept.

**Still open.** The fourth cause is [now bounded](../slowest-requests.md#neighbours), but a starved machine still pauses writes.
Reads can also wait a second for a yielding thread in `WantedViews.plans`. A model's page and its readiness probe start rehearsals as the status does, off the control lane; a flood of those was not tried.

**Cost.** One more thread. The protocol between nodes is 6, so all nodes change release together. A call of the status may wait for one look before its own.
Threads that hand in tasks at the same moment may each pass a team's limit by one.

**Tests.** `NettyTransportTest.aHeartbeatDoesNotWaitForAnotherLanesHandler`, `FairPoolTest.handingInATaskDoesNotWaitForWhoeverHasTheQueue`,
`SlowRequestsTest.aRequestDoesNotWaitForAThreadThatYields` and `SharedLookTest`.
