# A range that was imported twice was empty in training

**How it showed.** A loaded range was imported twice. A label from between the imports got a sum of 0 for 50, unmarked.

**Cause.** The first import hid the load, the second hid the first, and the load hid the second.

**Fix.** Where a simulated import replaces one that serving had, the replaced one hides nothing. So the load or the stream under it counts, as if only the
second had been made. Snapshots from before the upgrade keep the old rule.

**Failed attempt.** The first fix had a later import yield to any that serving had. A tester (a model) compared it with an oracle of the documented rules, which
disagreed at every overlap: a second import no longer corrected the first, even with no circle.

**Test.** `WholeOrMarkedTest.aSecondImportOfALoadedRangeDoesNotEmptyIt` and `aSecondImportCorrectsTheFirstInItsOwnRange`. They also check that an answer from before the
upgrade stays as it was. `StoreModelTest` compares the rule with a naive table.

**Cost.** For labels from between the two imports, a simulated value has the load, patch or streamed rows that the first import had replaced.
