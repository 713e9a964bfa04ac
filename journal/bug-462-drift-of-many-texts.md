# `drift` passed a text feature whose values were all replaced

**Found by** a tester (a model), in plain use.

**How it showed.** A text feature had 500 values in the holdout, and 500 others in live traffic. Its PSI was 0.06. With 50 values it was 0.32.

**Cause.** Text is binned by the deciles of its hashes, and any two large sets of hashes are spread alike.

**Fix.** The check also compares the share of texts that are new to the holdout with the share that the holdout has only once, which is what another draw from the same source gives.
The higher PSI counts. A bin for each text was rejected untried: its noise would fail any feature with many values.

**Test.** `MeasuresTest.manyTextsThatAreAllReplacedAreDrift` failed before. The tester's case now gives 13.

**Cost.** A text that is nearly unique to a borrower can now fail, if the holdout has each borrower several times and live traffic has other borrowers.
