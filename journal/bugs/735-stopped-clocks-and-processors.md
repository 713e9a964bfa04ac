# Answers can be stale after both clocks stop, and ONNX's scores may differ between processors

**Who found it.** A model, by reading the manual and the journal.

**How it showed.** Neither has been seen. Both are assumptions in the guarantees.

**Cause.** A node answers on a proof from the registry until one of its own clocks says that the proof is old. ONNX Runtime picks its kernels by processor, and they may round differently.

**Open, with no test that fails every time.**

- A signal stops a process but not its machine's clocks, so the first takes a hypervisor. A node can't tell such a stop from no time at all. The only cure is a call to the registry for every answer.
- The second takes two unlike processors, and a test has one. Stored scores would match on some machines and not on others.
