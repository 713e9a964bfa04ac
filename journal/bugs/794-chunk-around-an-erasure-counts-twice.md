# A chunk that was sent before and after an erasure had its load refused

**Found by** a tester (a model).

**How it showed.** A load that should have had 2 rows had 3.

**Cause.** The second time, the erased key's row became a placeholder, which has another identity.

**Fix.** Only erasures from before a load began make placeholders, so a chunk is always staged alike. No read sees the other rows, and a purge already waits for loads that began before its erasures.

**Test.** `PurgedRequestsTest.aChunkThatIsSentBeforeAndAfterAnErasureCountsOnce`.

**Cost.** Such rows are on disk until the purge.
