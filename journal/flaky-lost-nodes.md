# `LostNodesTest` wrote during a handover

**Found by** the first run of the whole suite on two cores.

**Cause.** Five nodes started unevenly, so one led four of the ten shards. The registry evened that out while the first test wrote through a chosen node, with no retry.
A handover fails the writes under way with "a retry is safe".

**Fix.** The test repeats a write once, under the same id, after that answer only. It still checks every count.
