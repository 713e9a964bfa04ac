# A measure that was exactly at its limit failed

**Found by** a tester (a model), from other projects' reports. Rates of 60% and 75% failed `min_ratio: 0.8` as 0.7999999999999999, and a `ks` of 0.4 failed `min: 0.4`.

**Cause.** Measures are computed in doubles, and `Report` compared them exactly.

**Fix.** Every comparison with a limit allows 10⁻¹². One of a holdout's at most 250,000 rows moves a rate, and one pair an AUC, by more.

**Test.** `ReportTest.aValueAtItsLimitPassesHoweverItWasRounded`. Its other test used 0.1 + 0.2 as a value over 0.3, and now uses 0.30000000001.
