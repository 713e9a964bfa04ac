# An apply walked every feature of every former holder

**Found by** a tester (a model).

**How it showed.** With 1,360 former holders of 4,900 features each, an apply that named a `retention` filled the leader's heap. With any `readers`, every apply stalled the registry.

**Cause.** The rules for retentions, readers and retirement each expanded every version's features apart, and the first kept them all.

**Fix.** `PinsInUse` walks each feature once for all versions, and keeps it with its longest `ago`.

**Test.** `HolderGuardTest`.

**Cost.** A refusal names one version that pins a feature, and no longer all of them.
