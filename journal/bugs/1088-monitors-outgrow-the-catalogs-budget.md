# Monitors' results went round the catalog's budget

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md), from a lead of a tester (a model).

**Showed.** One team applied 5,600 monitors on a heap of 384 MiB. By the sums their results come to several times the budget within days, which refuses every team's applies and loads. That was not awaited.

**Cause.** The budget is asked before a user's command, and the leader adds results unasked.

**Fix.** For an apply that adds one, each monitor counts 40 KB, and an apply of over four is judged by what it would add. A team then has room for about 470 on that heap.

**Failed attempt.** Counting them so for every command. The young monitors of 0.4.0 could then fill the budget at the upgrade, and refuse all applies and loads, as a tester (a model) suspected: `youngMonitorsOfAnEarlierReleaseKeepOutOnlyFurtherMonitors`.

**Test.** `CatalogBudgetTest.monitorsCountWithTheResultsThatTheyWillKeep`.

**Left.** A monitor that always fails keeps more text, and may count about twice that.
Other records may take the room that results will need.
