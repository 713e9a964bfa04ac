# A booster that was trained with `missing=0` was served with other scores

**Found by** a tester (a model), as what [1584](1584-models-served-or-refused-wrongly.md) left.

**Cause.** XGBoost saves no `missing`, and `register` asked only about codes that look like -1 or -999.

**Fix.** It now asks about a 0, about any repeated value that stands apart at a column's end, and about the commonest values of a column whose splits have learnt where nulls go though the sample has none there. If it has some, it asks about a value that is five times as common as any other.
It does not ask if the trees prove that they saw the number, or if no score of the sample depends on the answer. The old proof was unsound: a split below the least value may part only the nulls from the rest.

**What no fix can tell.** Train once with `missing=7` and once on the same rows with NaN for 7. The two boosters are the same bytes, and a sample with a 7 and a NaN fits both.
Only refusing every booster and MLflow folder that comes without `missing=` would end that, and release 0.5.0 takes them.

**Test.** `test_an_unusual_code_is_asked_about_too`.
