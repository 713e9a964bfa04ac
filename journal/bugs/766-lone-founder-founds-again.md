# A founder with a read-only identity folder founded its cluster again

**Who found it.** A model, by reading the manual and the journal.

**How it showed.** A lone founder that lost its disk, out of the others' reach, started an empty cluster.

**Cause.** The file `founded` prevents that, but a failure to write it was only logged.

**Fix.** The first founder tries the file out before it takes its seat, and waits while it can't write it.

**Left.** A cluster that an earlier release founded on a read-only folder, or whose folder is copied afresh, still lacks the file until its operator adds it.

**Test.** `MembershipTest.aFounderThatCannotRecordItFoundsNothing`.

**Cost.** No cluster is founded from a read-only identity folder.
