# Seven usual models were refused

**Found by** testers (models). None was served wrongly.

| Model | Cause | Fix |
|---|---|---|
| XGBoost's `reg:logistic` and `num_parallel_tree`, LightGBM's `cross_entropy` | The converters lack the link, or take parallel trees for classes | `_links.py` converts the trees as a plain regressor's, and adds the objective's link |
| `LinearDiscriminantAnalysis` | A softmax of the margin and its negative counts it twice | The margin is halved |
| `PowerTransformer` before trees | skl2onnx mixes 32 and 64 bits | `_powers.py` |
| Weighted votes | skl2onnx wants an array, without the dropped voters | `as_convertible` |
| A `TargetEncoder` that has learnt a null, before a line | Furrow's converter ran only in doubles | It runs at both precisions |

Other boosted models keep their converters' files, since only equal files are twins. A model with one of the two transformers converts to another file than before.

**Tests.** `test_a_usual_credit_model_is_served` and `test_a_target_encoder_may_have_learnt_a_null`.
