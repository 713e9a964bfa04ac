# Paused backups reported an age of 0

**Found by** a tester (a model), whose leader crashed while the archive was slow. Nothing was backed up, yet `restore_point` showed no problem, and the alert's gauge stayed at 0.

**Cause.** A new leader began to count in the step that [was paused](1290-crashed-jobs-end-the-next-node.md).

**Fix.** Only the writing of points pauses, and `restore_point` says why.

**Test.** `PausedBackupsTest`.
