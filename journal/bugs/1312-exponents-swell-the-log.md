# Exponents took a decision's inputs to 26 times their limit

**Found by** a tester (a model). A score of 31 KB, with 2,600 inputs of `1e300`, left a decision of 806 KB. Feast's call did likewise.

**Cause.** [The limits](1082-other-protocols-log-huge-inputs.md) measured the short form, and a decision has all the digits.

**Fix.** One entity's inputs may have 64,000 digits. More get 413.

**Test.** `HeavyRequestsTest.exponentsPutNoHugeInputsInTheLog`.
