# A write that waited in a frozen node could undo a correction

**Found by** `HttpIngestTest.aWriteThatWaitedInAFrozenNodeDoesNotUndoACorrection`, which failed once on a machine with a load of 150 on 32 cores.

**How it showed.** A write without `Furrow-Deadline` waited 5 s in the socket of a frozen node. It was stored 0.16 s after the thaw, over a correction that had gone through another node.
Furrow's own clients send the header, and were safe.

**Cause.** The node refused such a write only because it was out of touch with the registry. That is a race: the node may be back in touch before it looks at the write.

**Wrong guess.** That the test's signal had come late. The row's history showed the old value as the current one.

**Fix.** `Freezes` notices that the process stood still for 3 s. A write without the header is then refused if it was read before the thaw, or in the second after it. `/ready` fails for as long.
The kernel's time of a socket's last data would be exact, but it is Linux's alone, and would also refuse a long pipeline on a healthy node.

**Second attempt.** A tester (a model) got past that with a long pipeline, which is read only as its changes end, and with a second, shorter freeze that used up the second.
Now a connection that was paused at the thaw is distrusted until its next such write, which is refused and closes it. The second is counted in the process's own running time.

**Test.** `WriteOrderTest.aWriteThatWaitedInAFrozenNodeIsRefusedThoughTheNodeHasCaughtUp` holds the write back behind 150 rounds of calls that wait for the registry. It failed before each attempt.

**Cost.** One thread. After such a freeze, a node is ready up to a second later, and refuses new writes without the header meanwhile. A connection that was pipelining loses one more.
A delay in a proxy, or a shorter freeze, still takes [the header](../../docs/reference/api.md#order-and-deadlines).
