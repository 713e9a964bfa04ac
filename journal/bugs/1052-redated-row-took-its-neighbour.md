# Re-dating a view's row took its neighbour away

**Who found it.** A tester (a model).

**How it showed.** Two keys had rows at one time, and the second was dated back. The view served it plain, though the first was now the newest.

**Cause.** A view has one row for an entity and time, and the retraction took that time whoever else had it.

**Fix.** A read marks the value if some key's last record lies at a time that another row has left. It decides that itself, so the order in which partitions were read does not matter. `Outcome` keeps every key of a time, and so also marks the nulls of a deletion that takes another key's row of the same time. Sending that row again ends the mark, as does a load.

**Tests.** `DatabaseModelTest` with `CONNECTOR_WITH_TIES` failed for 2 of 50 seeds without the fix. `TopicMishapsTest` has the case and its cure.

**Cost.** Such an entity's reads list its records. The neighbour's value is marked, and not brought back.
