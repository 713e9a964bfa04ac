# A booster whose code for null looked like any value was served with other scores

**Found by** a tester (a model), in 2 of 24 boosters, as what [1603](1603-forgotten-code-for-null.md) left.

**Cause.** XGBoost saves no `missing`, and two rounds of guesses could not cover a code that the model's bytes and the sample don't show.

**Fix.** The guesses are deleted. A booster, a saved model or an MLflow folder is refused without `missing=`, and `np.nan` says that there was none. That costs every program that registers one an argument. Versions that are registered already stay as they are.

**Test.** `test_a_booster_is_asked_even_if_its_code_looks_like_any_value`.
