# A model was accepted, and served with other scores

**Who found it.** A tester (a model).

**How it showed.** With PCA or cubic features before HistGradientBoosting, about 20 of 20,000 scores differed, such as 0.536 for 0.618.

**Cause.** Any arithmetic in doubles could precede a comparison in doubles. We infer that ONNX's last bit differs, and a threshold can be a training value.

**Fix.** Before HistGradientBoosting, LightGBM and bins, `require_exact` takes only transformers that are known to convert exactly.

**Tests.** `test_arithmetic_whose_last_bit_may_take_another_branch_is_refused`.

**Cost.** Some refused models would have scored alike. No wrong score was shown for LightGBM or bins, which compare in the same way.
