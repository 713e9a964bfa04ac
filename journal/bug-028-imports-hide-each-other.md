# A range that was imported twice was empty in training

**How it showed.** A loaded range was imported twice. A label from between the imports got a sum of 0 for 50, unmarked.

**Cause.** The first import hid the load, the second hid the first, and the load hid the second.

**Fix.** A later import no longer hides an import that serving really had at the label's time: it yields to it, as to a load. Letting the replaced
import hide nothing would end the circle too, but would bring back rows that serving had already seen corrected. Snapshots from before the upgrade
keep the old rule.

**Test.** `WholeOrMarkedTest.aSecondImportOfALoadedRangeLeavesWhatServingHad`. It also checks that an answer from before the upgrade stays as it was.

**Cost.** A second import corrects simulated values only for labels from before the first was published, or from after its revert.
