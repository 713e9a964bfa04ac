# A source could take the name of the decision log

**Found by** a tester (a model).

**How it showed.** `furrow export decisions` then succeeded with none of the log.

**Cause.** The export preferred the source.

**Fix.** From level 7 on, a new source can't have that name. Where one has it, the export is refused until it names `log:decisions` or `source:decisions`.

**Tests.** `ExportSummaryTest.noSourceTakesTheNameOfTheDecisionLog`, and `OldNameOfDecisionsTest` for a source from before.

**Cost.** A job that exports such a source must change its target.
