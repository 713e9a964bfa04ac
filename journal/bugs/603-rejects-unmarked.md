# A few rejected records left their entities' values plain

**Found by** a tester (a model), with a due date of PostgreSQL's `infinity`, and with a record that was rejected while a replay ran.

**How it showed.** A score of 100 for 9,100, not degraded: one reject in three was below all three thresholds of a flood. And a replay closed a
`renamed` gap over a reject that it had never met, since that one lay inside the gap's range and so had not grown it.

**Cause.** One reject was a fact about one entity, but could only be said of the whole table. That was too loud for a stray, so thresholds guessed which
rejects mattered (`RejectTally`), and a second guess said when a replay had made up for a gap (`ReplayTally`: all but 1% in each partition, or most and all but four).

**Fix.** The reader reads what it can of the record (`RejectTracer`), and puts a `RejectMark` in the entity's shard, in the log entry that moves the offset.
Marks are rows of a system table, so instants, flushes, merges, repair and backups needed no code. `RejectHarm` judges each window against them.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Where marks live | One system table for all tables: one look-up for a score, and none in a shard that never had a reject | In the catalog: a flood of 1.7 million would fill it. As flagged rows of the table itself: every fold, summary and checkpoint would have to skip them. |
| A mark's event time | The latest that its row may have, so a window skips old marks like old rows | One fixed time for unreadable times. No filing would have to remember the place, but an entity's marks would be compared by id in every read, for ever. |
| A time that can't be read | Any up to `max_future` after the reading, which is what the table declares | The record's timestamp: it may be an event's time or a wrong clock's. |
| A row that is sent again | The read passes over a mark whose row has a later version | Clearing it as rows are applied: a look-up on the path of every event. |
| A record with no entity | A gap that starts accepted, and opens at 100 of a reader's last 1,000 | A mark in every shard. A replay could clear it, but a flood costs a row for each shard, and every score would pass over the cleared ones. |
| Promotion | A warning, as across an accepted gap | A refusal: one bad record would stop sixty teams' releases. |

A sent-again row in the same cut as its reject has the same acceptance time, so the feed clears that mark itself (`FreshMarks`). A replay may store an
earlier record of the same row, so a version with a replay's note makes up for nothing.

A discard closes gaps first and goes through the quarantine afterwards, while a reader files first and looks at the gap afterwards. So no reject falls between
them, and the gap needs no open end, nor a reader to end it.

## Wrong guesses

- Any deletion of entity `0` was taken for Debezium's placeholder, and marked the table. Only `__deleted` has placeholders. `ReplayOrderTest` showed it.
- A deletion's gap ended when it was found. A stored row that was dated a minute ahead then read plain (`DeletionsTest`). It now reaches `max_future`.
- The mark of a reject from 0.3.0 counted from its filing, so that an old repair would make up for it. But a reject is filed before the rows that were read with
  it, so the row that it corrects would have passed for its repair. Such marks count from when they are put.
- Any version that would have beaten the record made up for it. After a deletion that is false: a load's row has been taken, and a posted or patched one may not bring the entity back.
  A loaded borrower who was deleted and inserted again with a bad amount read a plain `missing`. There, only the topic's version or the served one now counts.
- A load was taken to hide a reject in its range, though none hides what brings an entity back. Two tables on one random topic showed it, of which one could read every record.
- A replay skipped a record whose values the stream had already. But a return lifts a deletion and a change retracts other times, which a posted copy does not: a plain 220 for 120.
- We feared that a table which had lost its topic would get no marks for old rejects, and wrote a fix. Its test passed without it: a `kafka` block can't be removed, and marking needs no broker.

## Cost

A shard that never had a reject pays one array look-up for a read, and an event one test of an empty map. Others pay one look-up in the marks' table.

`EvaluatorBenchmark`'s sparse case, with marks added, on a machine too busy to show a difference of under 2 µs. Ranges are of three rounds:

| The shard has | First run, µs | Second run, µs |
|---|---|---|
| No marks | 12-14 | 21-29 |
| 12,000 marks of other entities, in three runs and memory | 13-22 | 10-11 |
| A mark of the entity that is read | 53-64 | 29-37, once each window was judged only once |

One reader takes in 1.7 million rejects, with their marks, in 42 s on a heap of 160 MiB.

## The window after an upgrade

Rejects of 0.3.0 get their marks in the background (`OldRejects`), and a mark counts from when it is put. So from the start of level 4 until then, a value
that lacks such a row was plain, as under 0.3.0. At first we built no cure, since each has a price. But a wrong plain value is worse than a right marked one, so we took the first option below.

With the fixture `rejects-0.3.0.zip` on one busy machine, the three marks counted 750, 750 and 800 ms after the level began, probed in steps of 50 ms.
A flood takes longer, which we did not measure. The code sets no bound: marking waits for every shard, the topic's secrets and, for Avro, the schema registry.

We had called it a race that no test could show. But the upgrade's audit entry gives the level's first instant, and a read as of it was plain every time.
`ReleasedFormatsTest` reads that instant, the one before it, and those on both sides of the marking's end.

The level begins in the new release's first registry entry, which is decided from the catalog alone. The catalog does not say which tables have rejects:
they lie in whichever shard took them, not in their entity's. So at that instant neither the registry nor the shard that answers can tell a clean table from
another. An answer must then mark both, wait for all shards, or be plain.

| Option | Its price |
|---|---|
| **Chosen.** The upgrade opens an accepted gap in every Kafka table, and the marking closes it | The simplest that is whole. But every value of every clean topic is `degraded` at those instants, for good, and so are the decisions made then. |
| The same, only where the catalog has a gap of rejects | Those ranges are marked already. The strays that opened no gap are the problem. |
| Open a gap at the first old reject that is found | It shortens a flood's window to a call to each shard, but closes none, and marks a whole table for one stray. |
| Let the marks count from the upgrade | Answers that were given meanwhile would change. |
| The same, and refuse a Kafka table's instants of level 4 until it is marked | Whole, and no clean value is marked. But every Kafka table's scores wait for all shards, and one old reject stops a table for as long as its schema registry is down. A read would also have to see marks that were stored after its instant. |
| Hold `/ready`, or the topic's reader, until the marks are put | Nodes answer all the same, and those instants stay plain. One team's missing secret would keep the cluster from being ready. |
| Put the marks first, and begin the level afterwards | The same values are plain, under level 3's name. 0.4.0 would also have to run at level 3 and write its formats. |

The gap's cause is `upgrade`. It has no end, no load fills it (none hides a rejected deletion), and no team can settle it. Closing it is a registry entry that follows
the last mark's acceptance, and it also spares later starts the survey. A table with no rejects needs neither secret nor schema registry, and one whose topic was never reached is surveyed by a scout.

What lasts in a clean cluster is a closed gap for each Kafka table, and the marks of the instants between the two entries: reads, decisions and training rows of just those instants.
We did not lift them in training, which would then differ from serving. A later window that spans them is plain. Meanwhile a promotion warns, and Feast's `features` refuses unless it asks for marks.
Any gap used to send a table's training rows down the slow path that judges each value, for good, so this one is left out of that test.

A later rule of this kind need have no window. A rolling upgrade runs at the old level until `furrow upgrade finish`, so the survey can be done while the
cluster serves, and that command can be refused until the catalog records its end.

## Left

- Every value of a Kafka table is marked for [a moment after the upgrade](#the-window-after-an-upgrade). Instants before it stay plain, in training too.
- A record with an unreadable time that the producer sends again stays marked until a replay or a discard, since nothing ties the two.
- So does a change whose id is sent again at another time. A mark keeps no offset, so a later note of the id may be a replay's of an earlier record.
- An entity with very many marks that were made up for by sending again pays a look-up for each in every read, until they are discarded.
