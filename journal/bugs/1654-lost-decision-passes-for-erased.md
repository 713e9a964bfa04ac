# A lost decision passed for an erased one

**Found by** a tester's record under faults (a model). A borrower's decision was lost with a disk, a shop with the same number was erased, and `explain` said that the decision was erased with its entity.

**Cause.** Without the record, only the id's hash of the key was compared with the erasures, of any type.

**Fix.** Six of an id's sixteen random bits now hold a hash of its subject's type. `ErasedDecisions.absenceOf` lists the types that the subject may have: those of the models, less those that the id rules out.
It says "erased" only if all of them were, and "may be lost" if none was. Between the two it names both causes. That is left for ids from before the finish, refusals, and types whose hashes collide.

**Cost.** Two attempts of one call at one instant now get the same id once in 1,024 times, and are then listed once.

**Test.** `LostDecisionsTest`.
