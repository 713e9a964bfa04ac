# An erasure showed `purged` while a shop's rows, or a reject, gave the key back

**Found by** a reviewer (a model), on real processes.

**How it showed.** After `purged`, a merchant's history listed the borrower's key and amount, in a field with the very name of her entity type. A reject in base64 kept her whole row. A reject whose write stalled through a purge kept it for up to an hour.

**Cause.** A purge knew only the key that a row is filed under. For rejects it searched the bytes for spellings of the key, and that search had been widened three times ([1073](1073-purged-misses-an-escaped-key.md), [1235](1235-purged-misses-a-key-with-punctuation.md), [1350](1350-purged-misses-a-key-with-a-percent-sign.md)).

## Keys in fields

A field that has the name of an entity type, or says `key_of`, is a key. We considered refusing the name without the line, but the name already says it, and no definition then has to change.

The work was not the nulling but the reads. Copies rewrite their files hours apart, and a shop is scored all the while.

| Option | Why not |
|---|---|
| Write a corrected version of each row | A batch beats the stream, a revert uncovers older versions, and training simulates imports. Each would bring the key back. |
| Replace the key with a stand-in, so that counts keep their values | A stand-in that is the same in every file must come from the key, and so can be tested by a guess. `approx_distinct` would still change, and so would a count once the borrower returns. |
| Let each copy switch when it has rewritten | Two copies give different values for one instant. Refusing those replays needs every read to know whether it is live. |
| Give no value until all copies have rewritten | A large shop would lack the feature for a day each week. |
| Null by the catalog alone, as each block is read | Every entity of the table would lose its summaries and checkpoints during each purge. |
| **A note through the log, and nulls by that note** | Chosen. Only entities with a note read the slow way, and only until their copy has purged. |

An earlier instant first got 410 as soon as the note existed. But a live score's instant trails its copy, so it would have been refused too. It is now gone only once the copy has begun the purge.

A row that is sent again after the purge would bring the key back until the next one, so it is nulled before it is logged. Its note only marks.

## Rejects

The search is deleted. Any reject without an entity holds up the earlier erasures of its table's types, as an Avro one always did. So does another entity's, if its record can have such a key.
[1235](1235-purged-misses-a-key-with-punctuation.md) had turned that down, since one bad record holds up every erasure. That is still so, but it is a true word, and a discard ends it.

A write of rejects now has a deadline of 30 s. At a purge's last look, each node waits for those that it has sent, and the shards are then searched once more. A write that comes too late is in no table, though the log has its bytes until it is next cut.

## The upgrade

`upgrade finish` takes `purged` back from the erasures of every type that has such a field, or a table with a topic. Another purge then begins by itself. Adding `key_of` to a field that has rows does the same.

## What stays

- A key in a field that nobody declared. [1604](1604-purged-key-in-ids-and-decisions.md) has ids and decisions.
- Replays and training rows of a value that read a nulled key are gone. At a large shop that may be most of them.
- A note marks its window even if its row is reverted or replaced.

## Cost

A store without notes pays one look at an array for each table of a read. With notes, a plan that reads no key field pays a cached check. One that does looks up the entity's notes twice. None of that was timed.
Each purge reads every table with such a field whole, on one copy.

**Tests.** `NamedKeysTwinTest` compares a copy that purges, and one that does not, with a list of the rows, through summaries, checkpoints and live folds. `NamedKeysTest` runs the upgrade on a real node. `ErasureReachTest`, `ObstaclesTest` and `FilingsUnderWayTest` have the rejects.
