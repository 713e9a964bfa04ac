# A founder that lost its list of members led alone

## How it showed

A tester (a model) found it while reading for siblings of the full disk. A cluster grew from one node to three while the founder's disk refused
a small write. After its log had been purged, the founder restarted, and led a registry of its own beside the real one.

## Cause

Once the log is purged, Ratis has the members only in `raft-meta.conf`. It logs a failure to write that file, leaves it empty, and takes an
empty or missing one for "no change since the first voters". The founder was then the only voter that it knew of, so its gate asked nobody.

## Fix

Before each snapshot, `MembershipFile` writes the file again if it is behind, and a failure cancels the snapshot and so the purge. A member
that has a snapshot, and no membership in that file or its log, counts as damaged and is added anew.

Counting every bad file as damage was rejected, since a full disk would then pass for an empty one again. The file has no checksum, so a
flipped bit that leaves it readable is not noticed. The next election replaces it, unless the bit raised its index.

## Test

`RecoveryTest.aFounderThatLostItsFileOfMembersDoesNotLeadAlone`, with the file emptied before the purge and after it.

## Cost

The log's entries are parsed once more at a start; not measured. A lone member that loses this file after a purge does not start, as with other damage.
