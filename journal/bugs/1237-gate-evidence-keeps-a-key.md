# A gate's evidence kept a purged key

**Found by** a tester (a model).

**How it showed.** A holdout had a label from before the history. The stored result named its key to any token, even after `purged`.

**Cause.** Training's refusal became the evidence, which no purge reaches.

**Fix.** The key ends that refusal, and `Unmeasurable` cuts it off. A training set's caller still gets it. A result that an earlier release stored loses the key as it is read, so no answer or new copy of the catalog has it.

**Left.** If an earlier release's result has moved to the annex, that page keeps its bytes. Pages are named by their digests, and nothing rewrites one.
Such a key [never shows `purged`](1351-old-evidence-stays-in-the-registry.md).

**Tests.** `GateTest.aHalfBackfilledVersionIsNeitherMeasuredNorComplete`, `GateResultTest`.

**Cost.** The evidence gives only the label's time.
