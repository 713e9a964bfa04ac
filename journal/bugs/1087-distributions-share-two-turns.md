# One team's distributions kept every other team from theirs

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md), from a lead of a tester (a model).

**Showed.** Behind 40 calls of one team, another's had no answer in 30 s.

**Cause.** All teams waited in one line for two permits.

**Fix.** They take turns at three threads, of which a team gets one. The other team's call then took 2 s.

**Test.** `LargePlansTest.aMonthsDistributionOfLongTextsFitsTheHeapAndLeavesOtherTeamsTheirTurn`.

**Cost.** A team alone has one at a time on a node, where it had two.
