# A gate passed a bad version on values that its feed had not delivered

**Found by** a tester (a model). A version added a feature of a stream whose backlog was unread when the holder's requests and the labels were made. `shadow` saw a shift of 0, and `auc` was 1. In service it ranked backwards.

**Cause.** `Blame` forgave a lag from before the version's registration, and then counted the zeros as a score. `HoldoutScorer` kept stale rows, and only mentioned them.

**Fix.** No check measures a row that serving would have refused. Such requests and holdout rows are left out, for the rival too, and the rest must meet the least size. A refusal that no delivery could change, such as a missing input, still counts.

**Cost.** A version with a new feed needs traffic and labels from a time when that feed was current, or an import.

**Test.** `RefusedRowsTest.valuesThatAFeedHadYetToDeliverPassNoCheck`. A case of `GateTest` expected a lagging version to pass its checks, and now expects them to be unmeasured.
