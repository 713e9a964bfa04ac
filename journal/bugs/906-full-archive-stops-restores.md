# Nothing could be restored from a full archive

**Found by** a tester (a model).

**How it showed.** `init --restore` failed on a bucket that had every object, but refused puts.

**Cause.** A restore first puts a hold, which keeps the original from pruning what it needs.

**Fix.** With another `--archive`, it goes on without the hold. Otherwise the refusal says to name one, since old history that stays in place needs a root.

**Test.** `RestoreSimulationTest.aFullArchiveRestoresIntoAnother`.

**Cost.** Such a restore fails if a running original prunes its instant meanwhile.
