# Reverting a patch made a holder's scores 410

**Found by** a tester of the core (a model). A wrong patch gave dormant borrowers an old row, a purge took the rows beneath it, and the revert went through.

**Cause.** The registry refuses such a revert by a load's range, and a patch has none.

**Fix.** From level 7 on, the shards try the revert of a view's patch that a purge has followed, and it is refused if some key's latest value would be gone. Recording a patch's first time would have missed the patches that are already stored, and refused harmless reverts.

**Cost.** Such a revert needs every shard, and looks up each key that has expired rows. A purge that begins between the trial and the revert is not seen.

**Test.** `RetentionTest`.
