# A wrapped `__op` was not read, nor one that updates

**Found by** a tester (a model).

**How it showed.** A record whose `payload.__op` was `d` was stored as a row. Without `fixed_entity`, one whose `__op` was `u` counted twice.

**Cause.** The fix of [1343](1343-operation-without-a-flag.md) read only `d`, and only at the top.

**Fix.** `__op` counts in each object that holds the row, and `u` needs `fixed_entity`. It is not looked for in an object that was saved as text, or joined otherwise than by dots.

**Test.** `PathsTest.soDoesOneInTheObjectThatHoldsTheRow` and `UnlinkedRowsTest.anUpdateThatOnlyItsOperationShowsNeedsFixedEntity`.
