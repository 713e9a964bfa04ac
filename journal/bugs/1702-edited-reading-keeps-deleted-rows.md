# A mended time zone or path kept deleted rows

**Found by** a tester (a model), with the real connector.

**How it showed.** After `time_zone` went from UTC to Berlin, a deleted 9,000 still counted.

**Cause.** `before` was read by the new rules, so it named a place without a row.

**Fix.** Such an edit opens a gap, which a later snapshot closes. Adding a rule where there was none only takes what was rejected, and opens nothing. See [the proof](../change-feed-proof.md).

**Tests.** `MirrorRowsTest.anEditOfHowRowsAreReadIsAGapUnlessItOnlyTakesMore`.

**Cost.** The table's values are refused from the edit until the snapshot, and the edit is refused during an upgrade.
