# A scrub of a sound folder ended its node

**Found by** a tester (a model). The fix of [707](707-scrub-passes-unrestorable-archive.md) caused it, so no release has it.

**How it showed.** After 500 MB of writes, `furrow archive scrub` ran a node's heap of 320 MiB out.

**Cause.** Each log was asked for as a range, which a folder reads whole into memory. Logs have up to 64 MiB, and 32 were read at once. A node also read back each new log in that way.

**Fix.** `Stretch.verify` streams the object through 64 KiB.

**Test.** `StretchTest`.

**Cost.** None.
