# A node with a slow link keeps getting primaries back

**Still open.**

**Found by** a developer (a model), while checking the fix for a slow reader in [bug 73](bug-073-one-broken-link.md).

**How it showed.** One node of three could send 900 kbit/s. Its primaries moved, but it got some back about every 20 s, and lost them within seconds. Some of these tries
made the other nodes refuse scores of a few shards, for 2 to 10 s. No answer was wrong.

**Cause.** Balancing asks only whether a node's copies keep up. They do while it leads nothing, since it then sends little.

**Attempt.** A node that failed within 15 s of getting a primary got none for 30 s, doubling up to 16 minutes. That passed the test below, but the tries only got rarer,
and a mended node stayed without primaries for a minute in `BrokenLinkTest`. It was left out. A full fix has the node prove its link first, as a reader does.

**Test.** `PlacerTest.aNodeThatFailsOnlyWhileItLeadsIsTriedEverMoreRarely`, which is expected to fail.
