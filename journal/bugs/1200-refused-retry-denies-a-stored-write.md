# The refusal of a retry denied a write that was stored

**Found by** a tester (a model). A write was stored and its answer lost. Its table then changed, so the retry got `bad_input` or `refused`, and both clients passed that on.

**Cause.** A node checks a retry by today's definition before a shard looks its id up. The clients kept their doubt only through errors that may pass.

**Fix.** Once an attempt is in doubt, any end but success is `outcome_unknown`, with the refusal's words.

**Tests.** `RowWriteTest.theRefusalOfARetryDoesNotDenyTheAttemptBeforeIt` and `test_writes.py`.
