# A member that missed a change of seats blocked every election

## How it showed

A member was paused while seats changed, and then the leader died. A majority was up with its disks, and no leader was elected.

## Cause

Ratis refuses a candidate that the voter's own membership lacks.

## Fix

`Ballots` puts such a request to Ratis in the name of a member that it knows, and keeps the real candidate to allow one vote a term.

Voting for anyone, as Raft has it, is unsafe behind the recovery gate: a restored member may have voted for a newcomer that nobody whom it
asks knows of. The `addition` model finds two leaders in 10 steps. So an unknown candidate must have a longer log and know its own seat to
be committed. If the leader dies in the moment before a newcomer learns that, a stale member still refuses it.

## Test

`SeatChangesTest.aMemberThatMissedAChangeOfSeatsVotesForTheNewcomer`, and the `addition` and `seats` models. The reproduction script passes.

## Cost

One byte in each of Raft's messages.

## Attempt to break it

A tester (a model) ran the script, which passes. Votes for unknown candidates exposed [a hole in the gate](122-disk-older-than-all-members.md).
