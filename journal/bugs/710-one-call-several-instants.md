# One Feast or inference call showed a load for only some of its entities

**Who found it.** The reference said so. A reader (a model) held that against the brief.

**How it showed.** A call for 1,000 entities on three nodes was read at seven instants.

**Cause.** Each entity's copy chose its own newest instant.

**Fix.** From level 5 the node that takes a call of several entities names its own newest instant, and each copy waits for that. They are still live requests: their lag is checked, and counts the age of that instant.

**Rejected.** Sending them as replays, which are never refused as stale. Repeating the call if a load came between its instants, which would log decisions that nobody got.

**Test.** `ProtocolCallersTest.allEntitiesOfACallAreReadAtOneInstant`.

**Cost.** A call that takes over 5 s, or reaches a node that is that far behind, gets 503 `stale`.
