# A gate's run that its client has given up on can be recorded later

**Open.**

**Found by** a tester (a model). A stalled proxy held a run, and Python's `run_gate` ended with `outcome_unknown` after two minutes. A second run failed. The proxy then delivered the first, which passed, and the version could be promoted.

**Cause.** The deadline of a gate's run or a publish is its whole time limit, which is an hour in Python. That client does not wait it out, and Java's waits a minute at most.

**Not yet tried.** Give such a call a short deadline for its start, and have the registry refuse a run that began before the newest recorded one.

**Test.** `test_a_gate_run_that_failed_is_not_recorded_later`, which is expected to fail.
