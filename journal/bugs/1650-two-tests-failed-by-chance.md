# Two tests failed by chance

**Found by** a run of `.ci/run` on 0.6.0, on an idle machine.

**`RollingUpgradeTest`.** The workload sends half of its first attempts to one node, with 2 s. The node and the client both time that call. If the client's timer fires first, the error is
`unavailable` or `outcome_unknown`, which `Session.insist` repeats. If the node's does, it is `expired`, which it did not repeat, so the export ended. It now repeats that too, and still records every
attempt and fails after three minutes without an answer. `furrow export` was not at fault: it gives each page ten minutes, and any node.

**`BatchThreadsTest`.** Its labels had only 3,000 distinct questions, and sweeps answer those in about the 3 s that the test waits for. So the call could end by itself, and the check that it ends
with its caller could not fail. Each label now has its own time and four counts under `latest_per`, which no sweep shares. Twelve such counts were tried first, and were refused as too large.
The test now also shows the answer if the call ends early.
