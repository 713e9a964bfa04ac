# A score passed as fresh while a misplaced record waited

**Found by.** A tester (a model). A fault run had met it before.

**How it showed.** Under `keyed_by_entity`, a record in another partition than its entity's is unread, and the score is plain. Misplaced tombstones and rejects were not even noticed once read.

**Cause.** Only the entity's own partition counts towards its lag, and only valid rows were checked.

**Fix.** Every record whose entity can be read is checked. Before the first is read, a lagging partition that holds it looks the same as one that does not.
So from level 5 on, another partition's lag of over 5 s marks scores, reads, score sets and training rows. Only the entity's own can refuse a score.

**Cost.** Producers that do nothing wrong get those marks too, and Feast's lookups refuse a marked value.

**Tests.** `TopicMishapsTest`, and `KafkaStreamingTest.aMisplacedRecordThatIsUnreadMarksItsEntitysScore`.
