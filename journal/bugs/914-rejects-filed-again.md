# Bad records were filed again without end

**Found by.** A tester (a model).

**How it showed.** On a full disk, 1,000 bad records were filed 85,283 times, which took the reserve. Discarded ones came back.

**Cause.** A refused write broke the feed, which was reopened at once. Each pass filed every bad record, and a filing beat a discard.

**Fix.** A feed with refused rows waits for room. A reject whose entity is known is filed only if its shard lacks the record. A discard leaves a filing that hides later ones of that record.

**Tests.** `TopicMishapsTest` has the discard. The wait for room has no test in the suite.

**Limits.** A discarded record that its shard had yet to pass still marks its entity until the next discard, and is listed again if another shard's drawer takes it.
