# A score passes as fresh while a misplaced record waits

**Found by.** A tester (a model). A fault run had met it before.

**How it showed.** Under `keyed_by_entity`, a record in another partition than its entity's is unread, and the score is plain. Misplaced tombstones and rejects were not even noticed once read.

**Cause.** Only the entity's own partition counts towards its lag, and only valid rows were checked.

**Fix.** Partial. Every record whose entity can be read is now checked. Before the first is read, a lagging partition that holds it looks the same as one that does not. So the only cure is to count or mark every partition's lag, which is what leaving the line out does. That was not attempted.

**Tests.** `TopicMishapsTest`, where the rest is an expected failure.
