# One busy entity of a view stalled its shard

**Found by.** A tester (a model), in the fix of [725](725-view-deletes-wrong-rows.md).

**How it showed.** An entity of a change feed's view had 432,000 records, and got five more a second. Another table's writes to that shard failed. So they did if a source's one row had as many changes. Release 0.4.0 kept up.

**Cause.** Each write read, sorted and indexed every note of its entities, while the shard applied nothing else.

**Fix.** A stored record has no say if it is dated no later than the new ones and known to precede them. `Newcomers` leaves those out, and files that were complete before the new records were written are not read.

**Tests.** `TopicMishapsTest.aViewsRecordIsStoredWithoutReadingItsEntitysPast` counts allocated bytes. A source's case is an expected failure there.

**Limit.** A write still visits its entity's deletions, and its notes from the record's own event time on. In a source it visits all of the row's: at 432,000, other writes took 0.1 s in the median, down from 6 s, but once 7 s. Release 0.4.0 took 0.02 s.
