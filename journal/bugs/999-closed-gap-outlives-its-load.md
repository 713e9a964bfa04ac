# A gap that was closed under a load did not come back

**Found by** a tester (a model). The fix of 731 caused it, by advising that close.

**How it showed.** A gap's range was loaded, the gap was closed as its `way_on` said, and the load was reverted. A sum was a plain 0 for 9,000 if the gap was one of rejects, or if the command had been run twice.

**Cause.** Only the first close was taken as a word on the times past the range, and never one for rejects.

**Fix.** While loads own the range, every close is only that word.

**Test.** The registry's `GapsTest`.

**Cost.** A gap whose rejects were discarded under a load also comes back with the revert, and must be closed again.
