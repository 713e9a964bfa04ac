# A topic that gained a partition undid changes

**Found by.** A tester (a model).

**How it showed.** Read as a backlog, 42 of 100 deleted rows still counted, and 51 of 100 updated ones kept their old amount.

**Cause.** The record that was stored last won. Replays and marks each had a comparison of their own, and most knew only one partition.

**Fix.** `Provenance.precedes` is the one comparison, and `Rivals` applies it to a row's records. Both appenders, replays, posted changes and the ending of a reject's mark use it. A record that is known to be older is only noted.
Where nothing decides, its times go into the `doubted` companion, and reads mark them. A record's first cell now also says what its timestamp is worth and what its key means. Entries of level 4 lack that, and are applied as they were.

**Tests.** `DatabaseModelTest` has a database as its oracle, and runs the real cursor, quarantine, replay, registry, store and evaluator. Before the fixes of 704 and 720 to 725, 139 of its first 400 seeds failed.
`TopicMishapsTest` has a plain view. Debezium 3.7.1 on PostgreSQL 15 then made 2,400 random statements into topics that grew midway. With the guide's settings, a source and a view equalled the database, live and as a backlog, with no mark.
With its default flattening or its envelope, every value was marked.

**Not chosen.** To mark wherever timestamps and acceptance disagree would mark half of a grown backlog. To read the old partitions first fails, since keys also move among them.

**Cost.** Each write to a change feed also reads its entities' notes, and a write to any view's topic those at its rows' times. That was not timed. Plain sources have [a cheaper form](910-plain-source-in-a-grown-topic.md).

## Longer runs of the oracle

| Stories | Seeds | Failed | Why |
|---|---|---|---|
| One connector | 1-5000 | 2 | [1001](1001-buried-row-from-before-the-upgrade.md). In seed 3375 the story declared `keyed_by_row`, though a deletion had another key than its row. |
| With posts; an application; both | 1-100 each, before 910 and 983 | 10, 11, 23 | Not looked at one by one |
| The same | 1-100 each, on the first drafts | 2, 25, 28, and then 0, 0, 2 | [1002](1002-untimed-return.md), and a plain deletion took its id's later event. The others that we read were the stories' faults: stray tombstones, and a mark that was due. |
| All five kinds | 1-1000 each | 10 | 1002 again, [1003](1003-posted-row-buried.md), [1004](1004-timestamp-ahead.md), and a plain deletion yielded to one of another time. Six were documented effects of a view's deletions, which the new stories now allow. |
| One connector | 1-5000 | 0 | |
| Both kinds with posts | 1-2000 each | 0 | |
| An application; truncations | 1-1000 each | 0 | |

It has only JSON and one shard. It allows a view a null where a later-dated row of another key was deleted.

It now excuses a mark only by what has happened, mostly to that borrower. Of seeds 1-1000 of each of ten kinds, 8 failed. Two are [1250](1250-untimed-deletion-of-an-entity.md).
Six have the right value with [a mark](1251-needless-marks-from-unlinkings.md): 805 with ties, and 138, 359, 600, 712 and 782 with files.
It still excuses one mark that timestamps could spare: that of a post which is dated before an unread deletion.
