# One busy entity of a view stalled its shard

**Found by.** A tester (a model), in the fix of [725](725-view-deletes-wrong-rows.md).

**How it showed.** An entity of a change feed's view had 432,000 records, and got five more a second. Another table's writes to that shard failed. So they did if a source's one row had as many changes. Release 0.4.0 kept up.

**Cause.** Each write read, sorted and indexed every note of its entities, while the shard applied nothing else.

**Fix.** A stored record has no say if it is dated no later than the new ones and known to precede them. `Newcomers` leaves those out, and files that were complete before the new records were written are not read.

**Tests.** `TopicMishapsTest.aViewsRecordIsStoredWithoutReadingItsEntitysPast` counts allocated bytes. The source's case was checked only on a real node.

**Limit.** A write still visits its entity's deletions, and its notes from the record's own event time on. In a source it visits all of the row's.
