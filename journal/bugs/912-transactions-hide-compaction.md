# Transactions hid records that compaction took

**Found by.** A tester (a model).

**How it showed.** A plain 100 for 9,100, with no gap.

**Cause.** After one marker, every hole passed unless the topic was still compacted. And a producer's emptied batch passed for a marker.

**Fix.** `TransactionOffsets` notes the markers and whole transactional batches as they are fetched. Any other missing offset is a loss. The topic's policy is no longer asked.

**Tests.** `KafkaGapsTest.transactionsHideNoCompaction`.
