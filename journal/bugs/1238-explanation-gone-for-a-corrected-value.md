# A decision could not be explained, though all its rows were kept

**Found by** a tester (a model).

**How it showed.** An explanation gave 410, and later 200.

**Cause.** A retraction or a load had uncovered an expired row. The corrected value was then gone, which refused the whole answer.

**Fix.** The corrected or present values are then `not_available`, and the rest is explained.

**Left.** That holds for all the features in that column, even those of other tables.

**Test.** `RetentionTest.nothingComesBack`.

**The first fix** took a part without keys for gone, but keys stay on the node that gathered them. A model of several entities then got 410, which `SeveralEntitiesTest` caught. It now goes by the values.
