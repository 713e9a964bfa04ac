# XGBoost split on rounding error, and was served with other scores

**Who found it.** A tester (a model).

**How it showed.** With a one-hot encoder, `PCA()` and XGBoost, 147 of 8,000 scores differed, such as 0.276 for 0.539. A sample of 20 passed.

**Cause.** One-hot columns add up to 1, so the last component has no variance. We infer that XGBoost split on its rounding error, which ONNX does not repeat.

**Fix.** `require_variance` refuses such a component before boosting, and before other trees if it may have been magnified.

**Tests.** `test_a_component_without_variance_is_refused_before_boosting`.

**Cost.** A real component whose variance is under 1e-14 of the input's squared size is refused too.
