# Going back to 0.5.0 left a purged key in the decisions' spool

**Found by** a tester (a model). A node was killed before the finish and went back. Its last decisions stayed in `decision-spool`, which 0.5.0 neither stores nor purges.

**Cause.** `ShardedLog` wrote the spool at any level.

**Fix.** It does so from level 6 on. What 0.6.0 left there at level 5 is stored and deleted at the start, as before.

**Cost.** Until an upgrade from 0.5.0 is finished, a kill loses the last decisions, as it did in that release. The audit log already said so at that level.

**Test.** `GoingBackTest`.
