# A plain source's correction lost in a grown topic

**Found by.** A model, while fixing [720](720-grown-topic.md).

**How it showed.** An event and its correction lay in two partitions, and a backlog stored the event last. It also undid a posted correction, and ended the mark of a rejected one.

**Cause.** A source without `fixed_entity` kept no provenance, so the version that was stored last won.

**Fix.** Every record has its provenance in the log, and its row keeps a `Postmark` in a cell that streamed events did not use. `PlainEvents` sets a record against the versions that were accepted since it was written, through the same `Rivals` as views and change feeds.
`Routing` spares the look-up while every entity's rows have come from one partition.

**Not chosen.** A note for every event would [nearly triple](604-deletions-by-offset.md) a narrow row's bytes. Notes only from a growth on miss a topic that grew before it was read, and notes only for misplaced records can mark but not order.

**Tests.** `TopicMishapsTest`, and `DatabaseModelTest`'s stories of an application.

**Cost,** not timed. Each record carries a provenance to every copy. On disk a postmark takes no bits while its entity's are the same. A topic that is not keyed by entity pays a look-up for each record, as does a restarted copy until it has passed what was written before.

**Remainders,** both in `UndoneCorrectionsTest`. A version accepted over two days ago had no say, nor had one posted before the source had a topic. Both exceptions are gone.
Every posted event has a postmark, which a source that becomes a change feed also heeds.

So each posted event carries a provenance through the log. And a record that is over two days old may be compared with archived rows. If the archive is away then, the copy reopens and its shard waits. That outage has no test.
To mark instead would mark every row of a long backlog, since copies can agree on nothing but the rows.
