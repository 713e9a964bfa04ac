# One busy entity of a view stalled its shard

**Found by.** A tester (a model), in the fix of [725](725-view-deletes-wrong-rows.md).

**How it showed.** An entity of a change feed's view had 432,000 records, and got five more a second. Another table's writes to that shard failed. So they did if a source's one row had as many changes. Release 0.4.0 kept up.

**Cause.** Each write read, sorted and indexed every note of its entities, while the shard applied nothing else.

**Fix.** A stored record has no say if it is dated no later than the new ones and known to precede them. `Newcomers` leaves those out, and files that were complete before the new records were written are not read.

A source's change retracts its id at every other time, so `IdFinder` passes over all that was accepted before the id's last stored change. A doubt covers only the times of the records that may have the last word.

**Tests.** `TopicMishapsTest.aViewsRecordIsStoredWithoutReadingItsEntitysPast` counts allocated bytes.

**Limit.** A write still visits its entity's deletions, and its notes from the record's own event time on. In a source it visits the row's last write, and for a new id the hashes of all its entity's ids.
