# An emptied member was ready while its seat was vacant

**Found by** a tester (a model).

**How it showed.** Disks were replaced one at a time, each after `/ready`. The registry's leader changed during one replacement. That node said `/ready` with no seat, the next disk
was replaced, and the registry had lost its majority for good.

**Cause.** A replacement retires the old disk and then adds the new one. Only the leader's memory knew of the second half, so the next leader listed two voters. A node that is not listed had nothing to wait for.

**Fix.** A node with no seat is not ready while one is vacant, by the newest members or the committed ones. That holds only for a process that has not yet seen the registry whole without it:
otherwise every other node of a large cluster would stop being ready at once. A draining node does not wait.

**Test.** `SeatChangesTest.anEmptiedMemberIsNotReadyWhileANewLeaderHasYetToFillItsSeat`.

**Cost.** A node that starts during a vacancy is ready about 5 s later, once a node has been up long enough to be seated.
