# A disk older than all the other members passed its gate

## How it showed

In a run of random restarts, a tester (a model) saw a member that was still catching up announce that most disks were gone. It had judged
by an old membership. The gate did the same. Two members of three were given new disks in turn, and the third was restored to a copy from
before that. It then helped a lagging member to lead, without an acknowledged entry. This was reproduced on real members in one process.

## Cause

The gate learns the present members from the freshest answer, but asks only the disks that it knows of. All of those answered "gone", and it
opened with no floor. Five members get there with no lost disk: while one is down, each that restarts is seated anew. Ratis used to refuse
the unknown candidate, which hid part of this until [that was changed](bug-074-stale-member-blocks-election.md).

`LostMajority` trusted its own membership likewise. A word meant for the gate would have made such a member carry on alone.

## Fix

While the disks that are gone leave no majority, the gate stays shut and asks every known node. A later log names the present members,
which it then waits for. `LostMajority` also goes by the freshest log among all nodes.

A node that gives up its seat could have kept a pointer to its successors. That needs a new record, and adds only the case where no present
member answers. There the member still says that most disks are gone, and an operator who knows that none is must not act on it.

Not covered, by reading: one of the old members was retired while it was away, and answers as if nothing had changed. The present members
then still refuse the restored process, unless they too have restarted.

## Test

`RecoveryTest.aDiskFromBeforeBothOthersWereReplacedUndoesNothing`, `RecoveryGateTest.staysShutWhileMostOfItsVotersAreGone`, and the
`outlived` model, which finds two leaders in 7 steps without the rule.

## Cost

A member that has lost its majority asks every node several times a second.

## Still open

A tester (a model) put two of five members back on disks from before the registry grew, and started them with the third founder, which had been drained. That one has no seat and
answers with nothing, so the two elected a leader and served a model that had been rolled back. Its answer could carry the entry that it remembers; that has not been tried.
`RecoveryTest.twoDisksFromBeforeTheRegistryGrewElectNobody` is expected to fail.
