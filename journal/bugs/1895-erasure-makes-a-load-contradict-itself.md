# An erasure made a load contradict itself

**Found by** a tester of the operator's tools (a model). A part was staged before and after a payer's erasure, and the publish was refused for differing duplicates.

**Cause.** Only the second copy had lost the key.

**Fix.** Two staged versions are alike if they differ only in a null for an erased key, where a note says that one was taken. Leaving a load's fields to the purge was the other way. It would have logged erased keys again, and failed if `key_of` was declared between the two.

**Test.** `NamedKeysTest`.
