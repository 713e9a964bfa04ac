# A decision could not be explained, though all its rows were kept

**Found by** a tester (a model).

**How it showed.** An explanation gave 410, and later 200.

**Cause.** A retraction or a load had uncovered an expired row. The corrected value was then gone, which refused the whole answer.

**Fix.** The corrected or present values are then `not_available`, and the rest is explained.

**Left.** That holds for all the features in that column, even those of other tables.

**Test.** `RetentionTest.nothingComesBack`.
