# One model with `ago` silenced a revert's warning for all

**Found by** a tester (a model).

**How it showed.** A revert stopped every score of a holder, and said nothing.

**Cause.** Only the longest `ago` of a feature was kept as a pin.

**Fix.** There is a pin for each.

**Test.** `HolderGuardTest`.

**Cost.** None.
