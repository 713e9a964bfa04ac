# A `BernoulliNB` was served with other scores

**Found by** a tester (a model).

**How it showed.** With a `MinMaxScaler` and `binarize=0.5`, 129 of 4,000 scores differed, such as 0.25 for 0.69.

**Cause.** Its converter compares in 32 bits, so a value on the threshold can cross it.

**Fix.** It is refused if its threshold is not 0, or it follows a `MinMaxScaler`. A `Binarizer` in its place converts exactly.

**Test.** `test_a_naive_bayes_that_has_its_own_threshold_is_refused`.
