# A recovery was confirmed in silence over damaged last points

**Found by** a tester (a model).

**How it showed.** Every point from an erasure's on was damaged before the recovery. A plain confirmation gave 200, and the key was served.

**Cause.** The recovered cluster's points follow the last sound one, and the search followed only that chain.

**Fix.** That of [1230](1230-withdrawals-come-back-around-a-recovery.md).

**Test.** `LostWithdrawalsTest.pointsThatWereDamagedBeforeTheRecoveryTakeThatWordToo`.
