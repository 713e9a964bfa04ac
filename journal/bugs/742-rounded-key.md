# A rounded key read its neighbour

**Found by.** A tester (a model).

**Showed.** A 17-digit key that pandas had made a double gave the next card's limit, in training sets and score sets.

**Cause.** Labels are read from a parsed tree, where `2.0260314000000124e+16` spells itself as plain digits.

**Fix.** `JsonRows.fill` goes by the token's type, for every reader of rows.

**Tests.** `EveryWayInTest`.

**Cost.** A look at the last characters of a fraction, outside the fast path for flat records.
