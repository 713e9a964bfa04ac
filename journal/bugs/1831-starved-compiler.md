# A node that restarted under load starved its compiler, and was ready while cold

**Found by** a tester (a model).

**How it showed.** After `/ready`, a node of one core missed 33 to 99 seconds' worth of scores.

**Cause.** The governor made the optimizing compiler nice as soon as the registry's news was late, which it always is at a start, and that can't be undone. The warm-up's search for entities ran out of time on its nice thread. The small sample was taken for a node with few rows, which rehearses one round.

**Fix.** The governor leaves the compiler alone. A search that runs out of time counts as a full one, and on fewer than four cores the rehearsal may take longer. [The figures](../recovery.md#a-cold-node) give each step.

**Test.** No test in the suite, since it takes a loaded node and minutes. The code that lowered the compiler is gone. The tester's script passes.

**Cost.** Under load such a node is ready 20 s later. A stream no longer gets the compiler's part of a full core. `GovernorTest` lost the test that asked for the nice compiler.
