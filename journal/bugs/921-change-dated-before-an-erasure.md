# A change that dated an event before an erasure left it at its old time

**Found by** a tester (a model).

**How it showed.** An erased key came back with an event, which its change feed then dated before the erasure. The event still counted at its old time, unmarked. A view whose keys name rows had the same fault.

**Cause.** Rows that an erasure covers are dropped before the log, so that no file has the key again. The change therefore retracted nothing.

**Fix.** A deletion stands in for the change, dated just after the erasure, with the record's place in its topic. The log gets it with only hashes of the key and id.
Each copy looks for a row since the erasure that has those hashes, and stores the deletion only then. See `ErasedChanges`.

| Weighed | Why not |
|---|---|
| Log a plain retraction | A feed that repeats an erased borrower's rows would put the key back into logs and the archive. |
| Ask the shard first whether the id has a version | That version may still be on its way. |
| Mark every later value of a returned key | Clean input would be marked for ever. |

**Remainder.** A deletion that finds no row leaves no note, so an older version that was replayed afterwards counted. Now an erased key's replayed change is marked, until its next change or a load.
`LosslessTwinTest.suchAChangeBeatsAnOlderVersionThatIsReplayedAfterIt` shows it.

An older version that was read afterwards from another partition counted too. Now a change that finds no row leaves its provenance in `Companion.UNOPENED`, under 24 bits of a hash of its key and id.
An erased key's row is marked unless it follows all such notes. Both children of a split keep them all. `andOneThatIsReadAfterItFromAnotherPartition` shows it.

**Test.** `LosslessTwinTest`, for sources and views, posted and from a topic.

**Cost.** Such an entry has a new prefix, at level 5 only. Applying it reads the entity's rows since the erasure once. It may store a note, and each later change of an erased key looks for those.
