# Pipelines that convert exactly were refused

**Who found it.** A tester (a model).

**How it showed.** A `PCA` beside bins was refused as if it came before them. `PolynomialFeatures(2)` before trees, and one ColumnTransformer after another, gave raw errors.

**Cause.** The check of [1212](1212-last-bits-before-thresholds.md) took a step's branches as one. skl2onnx makes its column of ones in 32 bits, and can leave a width unknown.

**Fix.** Each branch is judged by itself. The ones are doubles, and the width is filled in.

**Tests.** `test_exact_arithmetic_in_doubles_is_taken`.

**Cost.** None known.
