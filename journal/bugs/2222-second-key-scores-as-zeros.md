# A score with a mistyped second key counted zeros

**Found by** a tester (a model), as what [1605](1605-second-key-trains-as-zeros.md) left. The merchant `007`, for `7`, scored a plain 1 for 501, while its training row said `_unknown_entity`.

**Cause.** Only the subject's copy asked whether a table knows the key.

**Fix.** From level 7 the copy that reads a part asks too, and says so in a spare bit of each value. The answer, its decision and a score set then have the flag, and the answer lists the `unknown_types`. `unknown_entity: refuse` stays with the subject, since it would otherwise turn down every new device.
A key that a link gave is not the caller's mistake, and most pairs of keys have no row, so neither counts. A type that the version reads only within a pair is therefore flagged in training and not in a score.

**Test.** `test_entities.py`.

**Cost.** Nothing for a part whose read met a row. Any other searches its type's tables, as a subject's does. No message grows.
