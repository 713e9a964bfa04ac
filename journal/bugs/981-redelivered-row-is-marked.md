# A row that came twice was marked for good

**Found by.** A tester (a model), in the fix of [720](720-grown-topic.md).

**How it showed.** The same rows came in two partitions, stamped with their own times, or were both posted and produced. All 20 values were `degraded`, and none under release 0.4.0.

**Cause.** A doubt was noted wherever two records had no order, though either order gave the same value.

**Fix.** A record that says just what its row's last streamed version does adds no doubt, and ends none.

**Tests.** `TopicMishapsTest.recordsOfUnknownOrderAreMarkedOnlyIfTheyDiffer`.

**Cost.** One lookup for each record whose order is in doubt.
