# The clients took a proxy's 524 for proof that nothing was stored

**Found by.** A tester (a model).

**Showed.** A write that a proxy answered with its own 500 or 524 failed as `unavailable` in Python and `internal` in Java, and could still arrive.

**Cause.** Only 502, 503 and 504 were taken for a proxy that may have passed the call on.

**Fix.** Every 5xx that is not Furrow's is `outcome_unknown`, and its deadline is waited out.

**Tests.** `test_writes.py` and `OrderOfWritesTest`.

**Cost.** None.
