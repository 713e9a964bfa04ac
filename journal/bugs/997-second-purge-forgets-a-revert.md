# A second purge turned a 410 into a plain `missing`

**Found by** a tester (a model). The fix of 776 caused it.

**How it showed.** A patch retracted an old row, a purge took both, and the patch was reverted. Reads of that row got 410, rightly. After a later purge had taken another retracted row of the entity, they got a plain `missing` for 700.

**Cause.** A note that none of the rows stood is held against the reverts since it was settled. The second purge settled it anew, after the revert.

**Fix.** `ExpiryWriter` leaves such a note as it is, until a row that stood expires too.

**Test.** `ExpiredEntitiesTest`.

**Cost.** Until then, that entity keeps its later retracted rows.
