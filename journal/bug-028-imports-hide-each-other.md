# A range that was imported twice was empty in training

**How it showed.** A loaded range was imported twice. A label from between the imports got a sum of 0 for 50, unmarked.

**Cause.** The first import hid the load, the second hid the first, and the load hid the second.

**Fix.** A replaced import goes on hiding what it hid, and a load that it had replaced no longer hides the later import. That left a sibling: a row that had been
streamed or loaded was hidden by the first import, and absent until the second's copy was available. So where the entity had such a row at the same event time (`Underlay`), the first
import's row counts until the second's is available. Snapshots from before the upgrade keep the old rule.

**Failed attempts.** The first fix had a later import yield to any that serving had. A tester (a model) compared it with an oracle of the documented rules, which
disagreed at every overlap: a second import no longer corrected the first, even with no circle.

The second had a replaced import hide nothing. A tester (a model) ran the same import twice, and got back the loaded, patched and streamed rows that it had corrected:
5000 for 50, unmarked. The test had been given equal rows in the load and the imports, so it could not see that. Its load differs again.

**Test.** `WholeOrMarkedTest.aSecondImportOfALoadedRangeDoesNotEmptyIt`, the other `aSecondImport...` tests there, and `aRowThatHadComeCountsAsFirstImportedUntilTheSecondImportsIsAvailable`.
They also check that an answer from before the
upgrade stays as it was. `StoreModelTest` compares the rule with a naive table.

**Cost.** For labels from between the two imports, a simulated value also reads the entity's hidden rows where the imports overlap. A row of the first import that stood in
for another cannot be removed by leaving it out of the second, just as a streamed row cannot.

**Still open.** The same tester imported rows before their stated availability, with nothing under them, and then again. A label between the first import and that
availability lacks them, unmarked, though serving had them. `Underlay` could keep these too. That was not tried: a second import could then no longer correct the
first's availability for such labels, as it always could. `WholeOrMarkedTest.aSecondImportKeepsARowThatWasServedBeforeItsStatedAvailability` is the known bug.

**Also open, and new with this rule.** A tester (a model) found that `Underlay` matches by event time alone. A bad row of the first import therefore outlives the second if another
row shares its time: 1010 for 10. Matching by id too has not been tried. `aSecondImportRemovesARowThatSharesItsTimeWithAStreamedOne` is expected to fail.
