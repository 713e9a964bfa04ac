# A new field borrowed the coverage of the one before

**How it showed.** With one event dated ahead, a source gained a field, was loaded, and gained another. The second field's sum was 0 and `present`.

**Cause.** Both fields were whole from just after that event, and equal times were taken for fields that were added together.

**Fix.** Each apply's time is later than the one before. For tables that have equal times already, a load that began between two fields tells them apart, from the
upgrade on.

**Test.** `WholeOrMarkedTest.aFieldDoesNotBorrowTheLoadsOfOneThatIsWholeFromTheSameTime`, and a case of `CompleteAndCurrentTest`.

**Cost.** None.
