# Changes were dropped after a broker was put back

**Found by.** A tester (a model), in the fix of [720](720-grown-topic.md).

**How it showed.** A broker came back from a snapshot with a lower epoch. After the rows were sent again and the gap was closed, an updated row and a deleted one both read a plain 9,000. Release 0.4.0 got only a view's deletion wrong.

**Cause.** Within a partition, epoch and offset alone gave the order. So the lost log's records overtook all that came later.

**Fix.** A provenance says whether a reader gave it, rather than a replay. A reader gives no record twice, so what it gives later is the later. Reads of a view's deletions follow the same rule.

**Tests.** `TopicMishapsTest.changesCountThoughALostLogHadHigherOffsetsForTheirRows`.

**Limit.** A reject is still placed by its epoch and offset, so a replay across such a truncation may pick the wrong record. That was not tried.
