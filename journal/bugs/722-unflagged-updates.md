# An update without `__deleted` counted twice

**Found by.** A tester (a model).

**How it showed.** A count and sum of [2, 107] for [1, 7], by Debezium's defaults. A backlog differed from live reading, and such a row ended a reject's mark.

**Cause.** Each record decided for itself whether its table was a change feed.

**Fix.** From level 5 the definition decides, in `Table.asChange`: every streamed row of a `fixed_entity` source is a change. A `_deleted` row still takes only its own time, since programs use it to remove a double.

**Tests.** `DatabaseModelTest`. `TopicMishapsTest` has the retraction.

**Cost.** Any reject of a change feed now marks all of its entity's times. Doubles that 0.4.0 stored stay until the row's next change or a load.
