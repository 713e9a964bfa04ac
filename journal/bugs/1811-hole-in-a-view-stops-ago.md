# One forgotten load of a batch view stopped every score of a model with `ago`

**Found by** a tester (a model).

**How it showed.** The hole was an accepted gap. When the time less `ago` reached it, all scores got 409 for as long as it was wide.

**Cause.** Only a batch source counted its accepted holes as covered. A view needs cover only at the time that is read, and the present always has it.

**Fix.** From level 7, `Extent.answerable` has the accepted holes of any batch table, for each field that the load before them has. The value is marked, and promotions are still refused.

**Test.** `LackingRowsTest`.

**Cost.** None.
