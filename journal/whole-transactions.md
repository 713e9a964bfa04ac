# A change feed shows whole transactions

**The problem.** An unmarked value should be one that the database had at some commit. Rows were written as each partition gave them, so a redated row counted twice or not at all, and that instant replayed so for good.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Mark an entity while it has changes past the watermark | A busy entity would always be marked. |
| Stage the rows in the shard until its watermark passes them | It takes any size and any number of readers. But staged rows are one more place for an erased key, and must be split, saved and restored. |
| Stop fetching a partition at the first record past a heartbeat | A pause sets a half-read fetch aside, and a feed that opens needs a round to have ended. |
| Find transactions' ends in the records | It would be fresher on a busy table, but MySQL's records name no transaction without GTIDs. |
| **One reader holds decoded changes, and writes up to a heartbeat** | A shard's write is atomic already, and reads and plain topics don't change. |

A heartbeat is compared with a change by its position. PostgreSQL's has its time of sending only in milliseconds, and a backlog sends many changes in each.

What outgrows the room is written at once, with a stamp that marks the shard. The shard ends the mark by itself when its watermark passes that stamp, so a reader that takes over needs to know nothing.
A second stamp for "whole again" would be wrong, since a new reader's heartbeat can be older than what the last one wrote.

**A wrong guess.** I first held all rejects too. One that opens a gap then opened it after the snapshot that should close it, and `DebeziumChangesTest` stayed marked. Only those that mark an entity wait now.

## What it costs

One node on three shared cores read a made-up connector with two heartbeats a second. There was one run of 12 changes for each line.

| Build | From sending to reading, in ms | Median | Median lag, in ms |
|---|---|---|---|
| 0.6.0 | 84 to 280 | 147 | 580 |
| Whole transactions, first run | 182 to 672 | 390 | 792 |
| Second run, beside other work | 343 to 877 | 572 | 865 |

With the guide's one heartbeat a second, add 0.25 s to the median. The watermark is worked out as before, but its probes and these heartbeats have nearly the same period, so a run's lag goes by their phase.
A topic now has one reader, as its connector has one task. That reader's greatest rate was not measured. With the real connector it read a snapshot of 60,000 rows in 9 s, and all of 590 reads were plain and right while up to 1,500 rows a second were redated.
One transaction on all 60,000 made the table stale for a while, and gave no other value. A plain topic's write looks its table's resets up once more.

## Across shards

On three busy nodes, with the real connector and 30 transactions that each kept the sum of all borrowers:

| Transaction | Unmarked instants with another sum |
|---|---|
| A row is redated | 0 of 15 |
| A row is deleted and booked again | 0 of 15 |
| A row moves to another borrower | **4 of 20** |

Each shard is at some commit, but two may be accepted a tick apart, and one that is down falls behind. Only a registry entry is atomic across shards.

| Cure, not built | Why not |
|---|---|
| Publish each heartbeat as a load is | The catalog would keep 86,400 entries a day for each table, one shard's failure would stop all, and each score would read the table at an earlier instant, past its summaries and live folds. |
| Have the leader hold a shard's cut for the others | The plain topics in those logs would wait too. |
| Read as of the last whole second, and write early in each | It only makes the race rare, and costs another second. |
