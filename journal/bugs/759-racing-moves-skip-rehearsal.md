# Two moves at once skipped their rehearsal

**Found by** a tester (a model). Two rollbacks in turn got 200 and 409. At once both got 200, and reached a version that answered nothing.

**Cause.** If the alias had moved since the rehearsal, the registry only warned.

**Fix.** A move says how many moves the alias had when its evidence was gathered. `MoveConditions` refuses any other number, in a way that no key keeps, and `AliasRoutes` starts over for up to 10 s.
That covers the loaded artifact and fetched history too, and a move that had no rehearsal since the alias was empty. Forced rollbacks, withdrawals and a share of 0 rest on no evidence.

**Test.** `UnseenMovesTest.twoRollbacksAtOnceEndAsTheyWouldInTurn`.

**Cost.** The later of two racing moves is rehearsed twice.
