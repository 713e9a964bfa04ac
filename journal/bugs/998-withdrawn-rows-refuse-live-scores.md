# A row that a reload had dropped stopped live scores

**Found by** a tester (a model), with twin views under random changes. The first fix of 776 caused it.

**How it showed.** A reload or retraction withdrew a borrower's only row, and a purge took it. Live scores got 410 once a patch gave the borrower an old row again, or another borrower's patch was reverted.

**Cause.** A note of withdrawn rows spared only a read that found nothing. And a patch has no range, so the revert of any might have brought a row back.

**Fix.** [The new note](709-purge-changes-marks.md) names the batches that withdrew the entity's rows, and only their reverts count.

**Failed attempts.** Sparing later streamed rows always: such a row yields to an earlier patch, which may be gone. Ignoring reverts under a load over all the rows: it left out retractions.

**Test.** `ExpiredEntitiesTest`.

**Cost.** Eight bytes for each such batch.
