# A view's deletions were ordered by guesses

**How it showed.** Six expected failures, and ten attempts in [025](025-deletion-not-applied.md), [520](520-replayed-deletion-after-return.md) and [560](560-replay-hides-a-return.md).
A replayed deletion took a return away, another key's row passed for the return, and a reader that had restarted gave another value than one that had not.

**Cause.** A stored row did not say where in its topic it came from. The reader made up an order from timestamps, an 18-bit hash of the key and two caches of 4,096 entries,
and asked the shard where to put rows of nulls. A replay came last in that order, so it had to guess again.

**Fix.** Each row of a view's topic has a `Provenance`: the topic's identity, partition, leader epoch, offset, timestamp and 64 bits of its key. A reject keeps its own, and a replay
stores it with that. The reader remembers nothing and asks nothing. A read of an entity that has had a deletion plays its rows, deletions and batches through one rule, `Outcome`.

Only a partition has an order. Anything else happened between when it says it was written and when it was accepted. The read plays both orders, serves the first, and marks the value if they differ.

## Where to keep seven numbers

| Option | Why not |
|---|---|
| More columns in every row | Every event in a memory table would pay for them, and the block format would change. |
| Packed into a view row's unused cells | They have 189 bits, and about 210 are needed. One of them is part of the hash of ids. |
| Fields after the table's own | A field that is added later takes their place. |
| One system table for all views | A purge in one view would slow the reads of all. |
| **A companion table for each view** | Chosen. No format changes, and flushes, merges, repair and backups carry it like any table. Deletions have one of their own, so a view without any pays one look at an empty map. |

The row keeps its partition and offset in one cell, which ties it to its note. A replayed record that a later one has replaced is only noted: its values lose, but it may be what brought the entity back.

## What stays of the old code

Instants of 0.3.0 must read as they did, and that rule can't be had from the new one. So `StampedDeletions`, `Aftermath` and `OldDeletions` stay, frozen. An entity that only 0.3.0 has written keeps
its value, and from the upgrade on it is marked if the new rule, fed with its stamps, gives another. A return that only the 18 bits show is marked too.

Before 0.3.0, a row and its tombstone in one instant are the same bytes as a tombstone and a return. Nothing can tell them apart, so both are now marked. That is the price of the last expected failure.
So is an old purge of history, which may have been a deletion of the whole entity.

## Wrong guesses

- We first looked a deletion up by the short hash, which includes the partition. The property test found a return in another partition, as after a topic has grown, that stayed null.
- We thought a row that follows any deletion could simply count, which needs no key. Then a correction of an old row brings a deleted entity back, which the manual promised it would not.
- Dropping a replayed record that the stream had replaced lost a return, in `-a7 +a2! +c3 +a2`. Found on paper.

**What changed on purpose.** A patch or load that comes while a deletion is on its way was plain, by the record's timestamp. That timestamp may be an event's time, so the value is now marked.
A replayed record of a partition whose order is known no longer conflicts. A patch that retracts a tombstone's nulls no longer takes the deletion back.

**Tests.** `TopicModelTest` compares random topics, with random timestamps, rejects, replays, flushes and restarts, with a naive reading. Its model of the rule was written by the author of the code,
so it checks the order, and not the rule. `DeletionsTest` and `ReplayedReturnsTest` have the cases on a real broker.

A replay of 0.3.0 may have stored a deletion after its return, with the later timestamp too, so that both orders agree on the wrong one. Its note has the record's timestamp, and the
entity is marked if a row was accepted since then.

**Gone is a state.** `Outcome` first took an entity for gone if it had ever had a deletion and now had no row. So one that came back and was then absent from a load, or retracted by a patch,
passed for deleted, and its next record beat that batch, unmarked. Now only a deletion makes it gone, and its next row ends that. A load that has an entity which is back also removes the old nulls
in its range, which had hidden a loaded row with an earlier time. 0.3.0 let such a record count, so what only it has stored keeps that value and is marked.
We did not let a load hide the return of an entity that is still deleted: the manual promises that the returning row counts.

**A rejected return, a load, and the return again.** The load ends before the deletion, so it finds the entity gone and brings nothing back, and the second copy beats it. Had the first been stored,
the load would have won. With 7 in the topic and 6 in the load, a test read a plain 7, even after the replay, beside a 6 for an entity whose return was not rejected.
We first took that for harmless, since a return that only comes after the load gives 7 too. But the load may be the correction, and a reject must not decide that unmarked. There were two causes.
The second copy ended the reject's mark; now it does not if such a load came between them. And the replayed record, which is only noted, did not end "gone"; now it does, so the two orders differ,
and 6 is served, marked, until a newer row. For that, a mark keeps when its record was written. Its acceptance would miss a return that was written before the load and read after it, and counting every earlier load kept a mark that an existing test expects to end. See `RejectMarksTest`.

**Cost.** A view's record is stored with a note of seven numbers. A read of an entity that is deleted, or back with an old time, lists its whole history.
On a very busy machine, in two warm runs of 300,000 rows of one field for 3,000 entities:

| | Without | With |
|---|---|---|
| Applying a row | 0.05-0.10 µs | 0.24-0.37 µs |
| Bytes on disk for it, with random keys | 14 | 40 |
| Reading an entity with 100 rows, without and with a deletion | 0.5 µs | 67-73 µs |

No attempt was made to skip the rows that a deletion is sure to have taken.
