# A plain source's correction lost in a grown topic

**Found by.** A model, while fixing [720](720-grown-topic.md).

**How it showed.** An event and its correction lay in two partitions, and a backlog stored the event last. It also undid a posted correction, and ended the mark of a rejected one.

**Cause.** A source without `fixed_entity` kept no provenance, so the version that was stored last won.

**Fix.** Every record has its provenance in the log, and its row keeps a `Postmark` in a cell that streamed events did not use. `PlainEvents` sets a record against the versions that were accepted since it was written, through the same `Rivals` as views and change feeds.
`Routing` spares the look-up while every entity's rows have come from one partition.

**Not chosen.** A note for every event would [nearly triple](604-deletions-by-offset.md) a narrow row's bytes. Notes only from a growth on miss a topic that grew before it was read, and notes only for misplaced records can mark but not order.

**Tests.** `TopicMishapsTest`, and `DatabaseModelTest`'s stories of an application.

**Cost,** not timed. Each record carries a provenance to every copy. On disk a postmark takes no bits while its entity's are the same. A topic that is not keyed by entity pays a look-up for each record, as does a restarted copy until it has passed what was written before.

**Limit.** A version accepted over two days ago has no say, since it may be in the archive. That takes a partition which is two days behind another, or behind a post. Nor has one that was posted before the source had a topic.
In `UndoneCorrectionsTest`, `aPlainSourcesBacklogOfThreeDaysUndoesNoPost` and `theBacklogOfATopicThatAPlainSourceGainsUndoesNoPost` are expected to fail.
