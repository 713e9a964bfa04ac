# Racing a stalled copy

A late call is raced by one rule, `Patience`, in the Java client and in a node. [The internals](../docs/internals/serving.md#racing) state it.
