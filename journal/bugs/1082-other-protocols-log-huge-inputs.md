# Other protocols logged inputs 32 times a score's limit

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** A feature service took 72,000 inputs for one entity. After 48 such calls, nine searches of decisions cost another team 27 of 83 scores and 46 of 83 writes.

**Cause.** The 32 KiB were a limit of the score's route, and Feast's and the inference protocol's take 1 MiB. A search holds at least one decision of every shard, as a tree.

**Fix.** `Columns.requireScorable` holds each row of both to a score's limit, before any is scored.

**Failed attempt.** It counted characters, so other scripts passed with three times the bytes, and escapes with six. A tester (a model) saw that.

**Test.** `HeavyRequestsTest.otherProtocolsPutNoLargerInputsInTheLogThanAScoreMay`.

**Cost.** A caller who sent more for one entity now gets 413. Larger decisions that are already stored stay, and are as costly to search.
