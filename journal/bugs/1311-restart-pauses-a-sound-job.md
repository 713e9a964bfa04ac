# A planned restart paused a sound job for its whole time again

**Found by** a tester (a model). Backups had resumed after two crashes. One node's restart then stopped them for over a minute, and after four crashes it would be up to an hour.

**Cause.** [A suspect](1290-crashed-jobs-end-the-next-node.md) waits for a node that goes down, which may have crashed on it. Nothing ended that wait at its return.

**Fix.** It ends 10 s after that node is back. By then the node has told of any crash.

**Test.** `CrashGuardTest.aSuspectResumesOnceTheNodesThatWentDownAreBackWithoutNews`.

**Left.** Suspects still wait while the node is away, even after a planned stop.
