# The console showed a wrong formula, and all well while a batch table stopped scores

**Found by** a tester (a model), in Chromium.

| It showed | Cause | Fix |
|---|---|---|
| `sum(balance) over all time where …` for a feature with `latest_per`. `n` was missing too, and whole months read as "3mo". | The console spelt definitions a second time. | The node gives the `formulas`. A test fails if `Aggregate` gains a part that its formula lacks. |
| All well, while a batch view had missed its loads or had an open gap | It watched only streams and tables with a `max_lag`. | It watches every table, and shows the node's own shortfalls and the accepted gaps. |
| No reasons in a decision | | It shows those that were served, and the corrected ones. |
| "The champion is refusing requests", after one request of 880 lacked an input | A rehearsal weighed each way of calling by itself. | Bad input counts only if the holder has answered nothing of that caller in a minute. That also ends the warning in `furrow status`. |
| No description of a model, view or source | | They show, and are searched. |
| Cut-off contributions and reasons at 1,280 px | A cell's greatest width | They fit. |
| "Not an RFC 3339 time" for a date, a minute or `UTC` | | They are taken as UTC. |
| "n1, n2, n3 can't vote" with two nodes frozen | Without a majority, no member can. | Only the silent ones are named. |
| The first page after Back, no subject after a reload, and a refusal twice | | The place is kept, and a refusal shows once. |

**Tests.** `standing.spec.js`, `features.spec.js` and `rollback.spec.js`; `AggregateFormulaTest`, `RehearsalFindingsTest` and `SeatsTest`.

**Cost.** `/v1/catalog` grows by a line for each aggregate. The Cluster page asks about every batch table, every 5 s. A caller that sends one kind of request soundly and another without an input no longer raises the alarm; it gets 400, and a monitor counts that.
