# A row that a reload had dropped stopped live scores

**Found by** a tester (a model), with twin views under random changes. The fix of 776 caused it. **Partly fixed.**

**How it showed.** A reload dropped a borrower's only row, and a purge took it. Live scores got 410 once a patch gave the borrower an old row again, or another borrower's patch was reverted.

**Cause.** A note of withdrawn rows spared only a read that found nothing. And a patch has no range, so the revert of any might have brought a row back.

**Fix.** The note also spares a row of a batch that came after it was settled. No revert counts under a load that settled all the rows, and still stands.
A first attempt spared later streamed rows too. The twins showed it wrong: such a row yields to an earlier patch, which may be gone.

**Left.** Where a retraction or a narrower load settled them, the note can't tell whether a reverted patch named the entity. A read that finds no row past the horizon then gets 410. So does one that finds a row which was streamed in among them.

**Test.** `ExpiredEntitiesTest`, with one case that is expected to fail.

**Cost.** None.
