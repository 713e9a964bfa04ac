# A recovery hid an erasure from later restores

**Found by** a tester (a model). 0.4.0 has it too.

**How it showed.** An erasure reached the archive, and the registry was then recovered from a disk that lacked it. A restore to an earlier instant served the erased row, and needed no confirming.

**Cause.** A restore took later erasures and withdrawn rights from the newest catalog alone.

**Fix.** `Sequel` also takes those of the last catalog before each recovery that followed the restored instant. If that one is lost, the restore needs confirming.

**Test.** `RestoreSimulationTest.anErasureThatARecoveryLostStillHoldsInARestore`.

**Cost.** `readers` that were narrowed before such a recovery and widened after it are restored narrow.
