# One GET of a distribution ended a node

**Who found it.** A tester (a model).

**How it showed.** With texts of 16,000 bytes, `?days=31` ran the node out of memory.

**Cause.** Each day's rows were kept until the end, and each may take a 16th of the heap.

**Fix.** A day is reduced at once to its numbers, shares and labels. A label is cut after 100 characters, and then ends in a digest, so that two long texts stay apart.

**Test.** `LargePlansTest.aMonthsDistributionOfLongTextsFitsTheHeap`.
