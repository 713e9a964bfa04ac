# Rows counted on after a TRUNCATE

**Found by.** A model, running the guide's settings against Debezium.

**How it showed.** The database's table was emptied, and every value stayed, unmarked.

**Cause.** Debezium skips truncations by default. With `skipped.operations=none`, `ExtractNewRecordState` still drops them, under any setting. Kafka Connect's predicates can't spare them, since those see only topics, headers' names and tombstones.

**Fix.** The guide adds a second connector that sends only truncations. The reader files one as a deletion of no entity, so a gap marks every row. It does not retract them: the two connectors' records have no order.

**Tests.** `DatabaseModelTest` with two connectors, and `TopicMishapsTest.aTruncationMarksEveryRowEvenIfDatedAhead`, in which an `optional` key had the record skipped.

**Limit.** Without that connector the topic is the same whether or not the table was truncated, so no reader can tell. A compacted topic refuses that connector's record, which has no key, and so is the same in both histories too.
