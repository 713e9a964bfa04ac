# A flat score

## The problem

Finding, folding and the model took 85 µs of a `harrow` request in a node's profile. A prototype with none of the product's rules took 16 to 22.
[A harness](../experiments/flat-score/README.md) now times builds by turns in one process, over a real node's folder.
