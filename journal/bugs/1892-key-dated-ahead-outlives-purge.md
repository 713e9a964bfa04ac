# A key in a row that was dated ahead outlived its purge

**Found by** a tester of the operator's tools (a model). A shop's record named a payer, was dated 30 minutes ahead, and was sent before that payer's erasure. A backlog, a restore or a replay then stored the key for good.

**Cause.** A row's own entity was judged by when its record was sent, and a key in a field or id only by the row's date.

**Fix.** The reader and the replay ask the same question for both, and `NulledOnArrival.siftDatedAhead` takes the key out. A load's example now also loses an erased key that the row which it replaced had, whatever its date. That was only read in the code, and has no test.

**Cost.** In a table with key fields, each record is compared with the newest erasure's offset. A record that loses a key waits for one write.

**Still open.** Such a row keeps the key if its reader had taken it before it heard of the erasure, and its shard accepted it after the erasure.

**Test.** `KeysInRecordsTest`.
