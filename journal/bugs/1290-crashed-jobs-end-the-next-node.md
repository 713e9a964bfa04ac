# What had ended one node ended the next

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md). [1085](1085-kept-schemas-kill-readers.md) and [1292](1292-many-backlogs-fill-the-heap.md) are real cases.

**Showed.** A record or a job that ran a node out of memory did so to each node that took it up, for as long as they were restarted.

**Cause.** Only monitors kept a note of their attempts.

**Fix.** `CrashGuard` is one rule for each `Periodic` job, each partition's reader, merges, backups' uploads, old rejects and the warm-up.
A job notes in a file that it is under way. Only a crash leaves a mark: the JVM's own hooks write it, or the handler of a dead thread. So a kill pauses nothing.
The next start blames the noted jobs and tells the other nodes. None begins them for 10 s, then 1, 5 and 30 minutes. Each name has its own pause, up to twice as long, so innocent readers resume alone, catch up and are cleared.
A suspect that has resumed pauses again while any node is down, so that a retry ends one node and not two.

**Considered.** The monitors' note in the registry would slow every failover. Rejecting the record would blame one that may be sound.

**Test.** `CrashingJobsTest`, where an agent makes a reader and a purge run out of memory, and `CrashGuardTest`.

**Cost.** Two unsynced writes for each step of a job. After any real crash, that node's partitions wait 10 to 20 s if they move meanwhile. A node that keeps crashing for its own reasons can pause a job everywhere for up to an hour at a time.
A paused partition stops its node's other partitions of that table.

**Left.** The others hear of a first crash only when that node is back. Until then it looks like a kill, so the next reader crashes too: `CrashingJobsTest.aRecordEndsOnlyItsFirstReader`.
The kernel's kill for want of memory leaves no mark. Applying the log, flushes and loading a holder's model never pause, since a node can't serve without them. Rehearsals and the checks of a load have no guard.
