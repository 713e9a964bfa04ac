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

**Cost.** Each write to a change feed also reads its entities' notes, and a write to any view's topic those at its rows' times. That was not timed. Plain sources pay nothing, and [keep the bug](910-plain-source-in-a-grown-topic.md).
