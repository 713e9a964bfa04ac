# `register` refused everyday models

**Found by.** A tester (a model).

**Showed.** Regressions of a loss amount, a plain `OneHotEncoder` over nulls, and a sigmoid calibration of a Pipeline or a forest were refused, with advice about the
manifest's order.

**Cause.** The tolerance was relative to each score, though a score near zero may be a 32-bit sum of large terms. skl2onnx takes only whole categories, misreads a
Pipeline's margins, and drops where a tree sends a null, which Furrow mended only for a bare tree or forest. The new test showed that the last can also pass verification
and then score wrongly, in a calibration.

**Fix.** The tolerance is relative to the mean prediction too. Furrow converts such an encoder and every sigmoid calibration itself. Nulls are routed inside the
conversion of each tree or forest, wherever it lies.

**Tests.** `test_every_model.py`. The test of a refused export used a bagging, which is now right, so it turns the routing off.

**Cost.** A calibration that is the last step of a Pipeline repeats the transformers for each fold.
