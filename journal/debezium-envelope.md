# Reading Debezium's envelope

**The problem.** Against SQL on a real PostgreSQL, release 0.5.0 gave unmarked wrong values in 5 of 15 kinds of change with its guide's settings. A flattened row does not say what it replaces, and three rounds of guessing had not ended that.
The envelope has the old row, the new one and a position, so the question was what to store so that no rule need guess.

## A change

**Chosen: the last stamp for each entity, time and id.** An update is a retraction and a row, which may go to two shards. Each shard keeps the later stamp. That is commutative and idempotent, so partitions, repeats and replays need no rule each.

| Option | Why not |
|---|---|
| A plain source's rows and retractions, in the order of arrival | Connect's repeats revive a deleted row: for 6 and 15 s in two runs. |
| The greatest position for each partition, as a filter | PostgreSQL sends transactions in the order of their commits, so positions fall within a partition. They rise only for one row. |
| The last stamp for each id | The id's former entity is in another shard, and no index leads from an id to its time. |

**A wrong guess:** that the greater position always wins. From Debezium's source, a snapshot's rows carry the slot's position, a transaction that was open then has earlier ones, and a notification has none. So snapshots go by the connector's clock.

**Two more wrong guesses,** which a tester (a model) found with the real connector:

- That a row's lock keeps its changes in the order of their positions. PostgreSQL logs an insertion and only then waits for a rival, so SQL had 500 and we had 0. The order is now that of the previous commit, which Debezium gives in `sequence`.
- That no two rows share an id. Under a deferrable key, renumbering inserts 12 before it deletes the old 12. Comparing `before` with the stored row would fail for equal instalments, so a stamp now counts its rows within one transaction. [A digest](bugs/1601-twin-keeps-deleted-values.md) later told which of them goes.

A third was that a made-up `before` always shows. With a constant default for the time it looks like a real row, so [the heartbeat now reports](unlogged-changes.md) what the database logs.

## A truncation or snapshot

| Option | Verdict |
|---|---|
| Retract all rows while applying the record | It holds the shard's lock, and memory, for as long as the table is large. |
| A rule of visibility, as for an erasure | Summaries, checkpoints, live folds and echoes all assume that a streamed row ends only by another. Every read would pay. |
| **Note the reset, and sweep in small writes while the watermark waits** | Chosen. Reads know nothing of it, and any node may repeat it. |

One run with the real connector, on three nodes of a busy machine, fed a source and a view from 300,000 rows in four partitions. After each step, 310 borrowers equalled SQL, unmarked.

| Step | Current again after |
|---|---|
| The first snapshot, with the connector's start | 50 s |
| 70,000 changes, a split from 4 shards to 8, and a killed node | 32 s |
| A second snapshot that lacked a third of the rows | 14 s |
| A `TRUNCATE` of 180,000 rows | 7 s |

A reset first voided all earlier changes at once. The checker then saw seven sums with a row at both its old and its new time, while a backlog with a snapshot in it was read: the change that moved the row was void. That backlog now applies until the snapshot has brought the row.
A change that is logged after the snapshot's row still leaves such a moment. Only marking the table from the first instant of each reset would end that, and a snapshot's rows can arrive before its notification.

The sweep waits for the snapshot's end, so that a row which stays is never away. The model test found that a view still flickered: a row of the snapshot hid a rival of the same time that had not been sent again yet. Now only the sweep ends a view's rows.

## Batches

I first built "the stream beats a batch, row by row". It had three traps: a retraction that a merge has put away uncovers the batch's row, a summary has no retractions, and live folds assume the other order.
It was also wrong: an export from before the first snapshot brings back a row that was deleted in between, and the feed never names that row. Since a mirror must have had a snapshot, the feed knows the whole table, and a batch has nothing to add.
So no batch is served, and that took one field. The price is that lost records need a snapshot, and that history which the database has dropped can't be imported for serving.

## Heartbeats

A heartbeat has only the time. My first rule took off the delay between the last change's commit and its sending. A tester (a model) broke that with the real connector: 10,000 insertions were all "sent" by 20.2 s, and at 21.9 s the topic had 9,269, while two later heartbeats had arrived.
Connect's producer queues by partition. Now a partition's watermark stays at its last record until a heartbeat comes half a second after it.

That left a connector which is behind while this table is idle. We slowed a real one, gave it 20,000 changes of another table, and deleted a payment: six seconds later the sum was 9,100 for 100, unmarked.
Debezium's own heartbeat can't show this, so we stopped reading it. The connector must now have a `heartbeat.action.query`, whose change queues in the log behind all others, and the watermark is the time of its commit.
The guess from the last change's delay went with it. The price is one more setting, a write a second, and a database that is no read-only replica.

## What the tests found

- A watermark of "never" made every row look as if an erasure had overtaken it, so a new table stopped reading after any erasure.
- An absent time reads back from the catalog as "never", so a table that no snapshot had named passed for swept. The model missed it, since it never decodes its catalog.
- A Protobuf schema's lists are not linked, so a notification had no table.
- The old model compared a tagged offset with the topic's, so nearly every story counted as having lost records, and might mark.

**Purged keys.** A view's row that returns from under a rival is a copy, which would bring back a key that a purge is taking out of a field. So the copy leaves out what the purge has noted, and a note also covers the copies made since its search.
