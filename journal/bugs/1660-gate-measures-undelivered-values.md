# A gate passed a bad version on values that its feed had not delivered

**Found by** a tester (a model). A version added a feature of a stream whose backlog was unread when the holder's requests and the labels were made. `shadow` saw a shift of 0, and `auc` was 1. In service it ranked backwards.

**Cause.** `Blame` forgave a lag from before the version's registration, and then counted the zeros as a score. `HoldoutScorer` kept stale rows, and only mentioned them.

**Fix.** No check measures a row that serving would have refused. Such requests and holdout rows are left out, for the rival too, and the rest must meet the least size. A refusal that no delivery could change, such as a missing input, still counts.

A second tester (a model) had meanwhile shown a monitor that rolled back for its rival's lag, which this ends too. A third then broke the fix twice. With most of the rival's scores left out, `max_shift` was
judged on one pair, so it now needs `min_requests` pairs. And `adverse_impact` passed once a whole group was left out, so a group that had `min_each` entities must keep that many.

**Cost.** A version with a new feed needs traffic and labels from a time when that feed was current, or an import.

**Test.** `RefusedRowsTest.valuesThatAFeedHadYetToDeliverPassNoCheck`. A case of `GateTest` expected a lagging version to pass its checks, and now expects them to be unmeasured.
