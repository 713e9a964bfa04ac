# `despite the lost record:` repeated nothing

**Found by** a tester (a model).

**How it showed.** The last point before a recovery was lost. The waiver gave 200, and a key was served whose erasure an earlier point had.

**Cause.** The search gave up at that point, without reading those before it.

**Fix.** That of [1230](1230-withdrawals-come-back-around-a-recovery.md).

**Test.** `LostWithdrawalsTest.soItIsIfTheLastPointIsTheLostOne`.
