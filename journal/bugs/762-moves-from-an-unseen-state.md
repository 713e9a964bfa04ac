# A move started from a state that its caller had not seen

**Found by** testers (models), in three forms.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| Two `rollback --expect 2` ended a canary and then took 2 away | `expect` could name the canary or the holder | It names the version that goes | `CanariesTest.aRollbackThatExpectsTheHolderDoesNotEndIt` |
| A retry stepped back again after its sender was renamed | A key was hashed with the username | Only `oidc:SUB` is hashed. Keys of level 4 are still found. | `IdempotencyTest.aPersonsKeyOutlasts…` |
| The console offered to end a canary, and undid its full promotion | A version does not name a state | Moves take `unmoved_since`, and the console sends the time of the last move that it showed | `rollback.spec.js`, `UnseenMovesTest`, `test_changes.py` |

A time was chosen over a move's number, since every answer has one already. Until an upgrade is finished the node checks it and not the leader, which may be of 0.4.0.

**Cost.** A script that ends a canary with `--expect HOLDER` must name the canary.
