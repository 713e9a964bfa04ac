# A nightly schedule ended its loads at four in the morning

**Found by** `ScoredTwinsTest`, on its first run. The fix of [920](920-training-does-not-know-when-loads-came.md) caused it, and no release had it.

**How it showed.** With `load_every: 1d` and no `load_ends_at`, a training row had a day's rows before their load would have come.

**Cause.** An absent time is read back from JSON as `Times.NEVER`, and the schedule expected null. The twins in one process never encode their catalog.

**Fix.** The schedule uses `Times.NEVER` itself.

**Test.** `ScoredTwinsTest`, on a real node.

**Cost.** None.
