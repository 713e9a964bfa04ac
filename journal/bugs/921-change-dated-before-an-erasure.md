# A change that dates an event before an erasure leaves it at its old time

**Found by** a tester (a model). **Open; no fix was tried.**

**How it shows.** An erased key comes back with an event, which its change feed then dates before the erasure. The event still counts at its old time, unmarked.

**Cause.** Rows that an erasure covers are dropped before the log, so that no file has the key again. The change therefore retracts nothing. Logging a retraction in its place would write the key for every late row,
and must wait for a way to tell first whether the id has a version.

**Test.** `LosslessTwinTest`, expected to fail.
