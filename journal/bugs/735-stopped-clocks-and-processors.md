# Answers can be stale after both clocks stop, and ONNX's scores differ between processors

**Who found it.** A model, by reading the manual and the journal.

## Processors

**Open. Cause.** ONNX Runtime picks its kernels for matrix products, the logistic function, `tanh` and sums of exponentials by the processor (`mlas/lib/platform.cpp`). They round, and add up, differently.

**Measured** with [`experiments/onnx-processors`](../../experiments/onnx-processors), on version 1.28. Each cell has how many of 2,000 scores differ from those on an EPYC with AVX-512, and by how much at most. The other processors are qemu's.

| Model, of 200 features | AVX2 (Haswell, EPYC Rome) | AVX (Sandy Bridge) | SSE4 (Nehalem) |
|---|---|---|---|
| Forest, boosted trees | 0 | 0 | 0 |
| Linear | 0 | 0 | 1,629; 9e-7 |
| Support vectors | 0 | 0 | 1,932; 2e-6 |
| Logistic | 0 | 184; 1e-7 | 1,409; 3e-7 |
| Network of two classes | 0 | 1,222; 3e-7 | 1,222; 3e-7 |
| Network with a softmax of 20 | 192; 2e-8 | 1,526; 6e-8 | 1,526; 6e-8 |

ARM was not measured.

| Tried or weighed | Why not |
|---|---|
| The runtime's deterministic mode, with graph optimization off | Tried on the logistic and the softmax model. Just as many scores differ. |
| Rounding the scores | Two near scores can lie either side of any rounding's boundary. |
| Running graphs in Java | It would give one set of bits, but not those of the decisions that are logged already, and only for the operators that were rewritten. |
| Refusing on a node whose bits differ | New machines would stop every such model, over the seventh digit. |

No test in the suite shows it, since that takes an emulator.

## Both clocks stop

**No fix is possible** while a copy answers without asking anyone. Take two runs, which are alike until a node has a fresh proof. In one, a request comes at once. In the other the machine is suspended with all of its clocks,
the rest of the cluster rolls a model back, and the same request comes as it resumes. The node has the same memory, clocks and messages in both, so it does the same in both, and it must answer in the first.
Only a round trip for each answer tells them apart, and then no score could be given during an election.
