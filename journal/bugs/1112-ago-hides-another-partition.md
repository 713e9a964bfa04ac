# A feature's ago hid another partition's lag

**Found by** a tester (a model). The fix of 728 had missed it.

**How it showed.** Under `keyed_by_entity`, another partition was 8 s behind. A score was `degraded`, but one of the same feature `ago 1d` was plain.

**Cause.** That lag travelled as a batch table's lateness, which `ago` excuses. A stream's record may be of any time.

**Fix.** `Feeds.Lag` keeps it apart, and `ago` counts it in full.

**Test.** `KafkaStreamingTest.aMisplacedRecordThatIsUnreadMarksItsEntitysScore`.

**Cost.** A few bytes in a shard's answer while such a partition lags, at level 5 only.
