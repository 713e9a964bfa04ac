# A gate's run that its client had given up on was recorded later

**Found by** a tester (a model). A stalled proxy held a run, and Python's `run_gate` ended with `outcome_unknown` after two minutes. A second run failed. The proxy then delivered the first, which passed, and the version could be promoted.

**Cause.** The deadline of a gate's run or a publish was its whole time limit, which no client waited out. Nor did Java wait after a close or Ctrl-C, and a killed client can't.

**Fix.** Every attempt has a near deadline, which is always waited out. Work that outlasts it gets `expired`, and `Unconfirmed` keeps its outcome for the caller's next attempt.
If that runs out too, as behind a balancer, the third is given twice the time that it took.

An attempt also says when it was sent. `Validity` refuses it if the audit log has a later change to the same subject, and a caller that is alive sends it again. So a killed client's change undoes nothing.

**What no fix can do.** In any protocol, some message is the client's last before the change commits. Take two histories in which that message is slow: in one the client waits, and in the other it is killed after sending it. News of the death can be slower still, so the nodes see the same in both, and must commit in the first.
A second phase or a lease only makes another message the last. So that change may land, until its deadline, unless its subject changes first.
A later call that changes nothing leaves no audit entry, and does not stop it.

**Rejected.** Cancelling under the idempotency key: a client gives up because it can reach no node.

**Tests.** `test_changes.py`, `IdempotencyTest.anAttemptGivesWay…` and `FurrowClientTest.aLongChangeThatIsInterrupted…`.

**Cost.** A run of over 15 s sends its holdout twice. Changes to one subject that overlap are sent again. Ctrl-C takes up to 15 s while a change is unanswered. A leader of 0.4.0 overlooks both times.
