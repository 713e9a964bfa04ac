# A node that was cut off silenced `FurrowNodeDown`

**Found by** a tester (a model).

**How it showed.** The leader had given the node up for a minute, and the alert was not even pending. `FurrowStreamLagging` was raised instead.

**Cause.** The rule took the least count over the nodes, and the one that was cut off kept the 0 that it had last heard.

**Fix.** It takes the greatest. The lag of a node without a recent proof no longer counts as its stream's.

**Not chosen.** The leader's count alone vanishes at each election, which would start the two minutes again.

**Tests.** `verify/alerts.yaml` has a quiet hour and a firing for every rule, in Prometheus's own engine over made-up series. `AlertsTest` loads the rules into a Prometheus that scrapes three nodes. It finds each rule's series, bar the certificates', and sees five alerts rise.

**Cost.** `.ci/run` installs `prometheus`.
