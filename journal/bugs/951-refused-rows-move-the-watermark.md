# Rows that were refused moved the watermark

**Who found it.** A tester (a model).

**How it showed.** The disks of a source with `watermark: event_time` were full, and all 676 writes of 20 s were refused. Yet every score passed as fresh, and so did a promotion.

**Cause.** A write's watermark was sent to the shards without rows before the rows' outcome was known.

**Fix.** It is sent once the rows are stored, and never to a shard whose disks are refusing rows.

**Test.** `FullDiskTest.refusedRowsMoveNoShardsWatermark`.

**Cost.** A write that passes its watermark on takes a tick longer. That is at most one for each 200 ms of event time, on each node.
