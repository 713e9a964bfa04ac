# One team's flood of reads stops the registry where cores are short (open)

**Found by** a tester (a model).

**How it showed.** Three nodes shared eight cores. One reader pipelined reads of an entity with 20,000 events, its history, the catalog and the status. The registry lost its leader,
and no team could write for up to 23 s. The reader got 503s, and few 429s or none. Nothing was lost or answered wrongly. With two cores for each node alone, writes paused for under a second.

**Cause.** Each lane has its own connection, but all lanes share the `peer` threads, which also hand forwarded reads to a `FairPool`. On a machine that was busy with other work too, an engineer (a model) saw this:

- Raft's calls took up to 4.9 s, though the slowest answers that were logged took 0.6 s to make. Time-outs of 2 s, which run on those threads, fired up to 3 s late. The leader counted its own node as down.
- In thread dumps, 30 of under 200 `peer` threads were waiting for a `FairQueue`'s lock. About half of those carried a model's warm-up.

No dump showed who held the lock. The likeliest is a virtual thread that waits for a carrier, since the catalog and the status keep those busy: without these two kinds, and with them alone, no write was refused,
in one run each. That last step is not proved. Why the reader is so seldom refused was not examined.

**Failed attempt.** Threads that yield delay a safepoint by up to 0.5 s. Without their niceness that fell to 60 ms, but writes stopped just as long, in three runs of three.

**Not fixed.** The control lane needs a thread of its own at both ends, and a listener does not know a connection's lane when it accepts it.

**Test.** `NettyTransportTest.aHeartbeatDoesNotWaitForAnotherLanesHandler` shows the shared thread, and is expected to fail.
