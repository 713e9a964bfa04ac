# LightGBM with a categorical feature runs in a process of its own

**Who found it.** A tester (a model). Release 0.2.0 has it too.

**How it shows.** Four such models were scored in turn on a node of 2 GiB, which keeps two processes. Each score took 420 to 510 ms, against 5 to 9 ms without a category.
No wrong score was seen.

**Cause.** A split on several categories is exported as a chain of branches that share one child, and a later branch leads back to its lower number. `PlainTrees` proves that no row
circles by requiring ever greater numbers. The `Mod` with which Python's client truncates categories is not on the list of plain operators either.

**Still open.** No fix was tried. It needs a search for cycles, and a check of what ONNX Runtime does with shared children.

**Test.** `PlainGraphsTest.soDoTreesThatSplitOnCategories`, which is expected to fail.
