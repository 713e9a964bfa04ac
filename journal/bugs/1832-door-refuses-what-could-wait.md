# Half a second of a crowded core had calls refused that could wait five

**Found by** a tester (a model).

**How it showed.** Java clients missed 1,300 to 1,600 scores for each such slowdown of a half-idle node.

**Cause.** Once a queue had grown for 150 ms, the door shed whatever had waited 6 ms. It could not tell too many requests from a loop that was slow for the moment.

**Fix.** `Inflow` compares the arrivals with the loop's usual pace. If they fit, callers that have stated a time-out are kept until three quarters of it. [Two other designs lost](../recovery.md#the-door).

**Test.** `GovernorTest.aSlowdownRefusesNoCallerThatHasSaidThatItCanWait`, with an overload as its control.

**Cost.** Those scores are late by as long as the slowdown. Callers without `Furrow-Timeout` are refused as before.
