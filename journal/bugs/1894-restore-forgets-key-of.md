# A restore forgot a later `key_of`

**Found by** a tester of the operator's tools (a model). A restore of an instant before the declaration took the erasure over, said `purged`, and had the key again.

**Cause.** `LastingChanges` carried the erasures, but not what says where they reach.

**Fix.** `LaterKeyFields` carries `key_of` over a restore and a recovery, and takes `purged` back for that type until a purge has looked there. A cluster that is restored at level 5 can't have the declaration. Its first purge after the finish finds the field as an undeclared one.

**Test.** `LaterKeyFieldsTest`.
