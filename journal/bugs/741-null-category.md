# A one-hot encoder's null category was never set

**Found by.** A tester (a model).

**Showed.** `OneHotEncoder(handle_unknown="ignore")` had learnt null as a category. With a sample that missed the segment, 33 of 999 borrowers scored 0 for 1.

**Cause.** The converter tested `low <= value < high`, which NaN never meets. The target encoder had its own, right, matching.

**Fix.** Both encoders use one function, `_cuts._match`.

**Tests.** `test_every_model.py`, the one-hot kinds.

**Cost.** None. A version that is registered already must be registered again.
