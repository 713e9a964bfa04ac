# A node ran out of heap in a fault run with an archive

**Open.** **Found by** an engineer (a model), with `furrow faults local --archive --seed 51 --faults 9`, in [a run for 1201](1201-nightly-starves-and-piles-up.md).

**How it showed.** After 12 minutes, during the eighth fault, a node with a heap of 384 MB ended with `OutOfMemoryError: Java heap space`. The cores were overloaded. No value was wrong.

It was seen once. The cause is unknown, no fix was tried, and no test shows it.
