# An erasure on a drill reached the original's restore

**Found by** a tester (a model).

**How it showed.** The original never erased a borrower, but its restore had none of that borrower's six rows.

**Cause.** A restore applied the erasures and revocations of every cluster with the same time of creation. That is right for a successor, and the archive can't tell one from a drill.

**Fix.** `Sequel` applies the restored cluster's own. If a relative's would change anything, the restore is refused until the operator says `--drill ID` or `--served ID`.
A relative's erasure counts from after the restored instant, or instants that were answered without it would change, and a finished purge would pass for its own. A relative that can't be read no longer stops a restore.

**Not chosen.** Taking a cluster that the original outlived for a drill. A move that was given up looks the same, and its erasures are real.

**Tests.** `FamilyTreeTest`, with seeded trees of eight clusters.

**Cost.** A question at each restore, until that cluster's objects are deleted.
