# A purged key stayed in a field that nobody had declared

**Found by** reading, and shown by a tester (a model): the state was `purged`, and `history` gave the key.

**Cause.** Only declared fields were searched.

**Fix.** From level 7 on, a purge searches all other `string` and `long` fields, and a find holds the erasure until the field has `key_of`, which may be `none`. The finish takes `purged` back as the last one did, so that one purge looks again.

| What counts as a find | Why it was or was not chosen |
|---|---|
| Any match, nulled at once | An amount of 4711 would be destroyed with borrower 4711. |
| Any match, held | Every column of amounts would hold up the first purge. |
| A match of some least length | Among a billion amounts, any number of eight digits is there. |
| A match that is rare between the column's least and greatest value | Consecutive keys would pass for chance. |
| **Six characters, and for a number under 1% as many values of its length as there can be** | Chosen. A false find costs one line, and a missed one leaves a key. |

A large column of closely packed numeric keys still passes for chance. Nothing in the values tells it from amounts.

**Cost.** Each purge of an erasure reads those fields of all tables on one copy, archive included. That was not measured at size.

**Test.** `ObstaclesTest` and `NamedKeysTest`.
