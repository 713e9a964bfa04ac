# A reject kept the key of a purged borrower

**Found by** two testers (models). A change feed's bad update moved a row from A to B, and its reject showed A's whole row after A was `purged`. So did the reject of a transfer whose topic two tables read, one by `sender` and one by `receiver`.

**Cause.** A reject with an entity was taken to have no other key of that type.

**Fix.** `KeyFields.otherTypesInRecords` counts every key that any reader of the topic finds, unless it is known to be the reject's own: the same path, and no change feed.

**Cost.** Any older reject of a change feed now holds up the erasures of its type until it is replayed or discarded.

**Test.** `KeysInRecordsTest`.
