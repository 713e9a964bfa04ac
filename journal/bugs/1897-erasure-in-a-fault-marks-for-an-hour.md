# An erasure during a fault marked its key for an hour

**Found by** a tester's record under faults (a model). A stored view stayed `degraded` after the key's new row, for all of `max_future`.

**Cause.** The erasure's call asked the shards once, for 3 s, how far their rows were dated ahead.

**Fix.** From level 7 on, the registry's leader asks again until they answer. They count only the rows that they had at the erasure, or the key's new row would itself prolong the mark. If a purge begins first, the mark stays as wide as it was.

**Test.** `ObstaclesTest`.
