# A retried discard or replay of rejects said that it had done nothing

**Found by** a tester (a model), who broke the link before the answer. Three records were given up, and the command said `discarded: 0`.

**Cause.** The idempotency key covered only the audit entry, and each attempt counted what it found itself.

**Fix.** From level 7 on, an attempt that ends gives its answer to the registry under the key, even if its caller has gone, and gets back the first that was given. That costs one more entry. If an attempt dies halfway, the next counts only the rest.

**Test.** `RejectMarksTest.aRetryGetsTheFirstAnswer`.
