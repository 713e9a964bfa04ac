# Canaries and withdrawal

## Problem

A version took all of an alias's traffic or none, and a bad first holder could be neither rolled back nor removed.

## What we chose

Every move holds the alias's whole state: the holder, and any candidate with its share and salt. A request finds the move at its instant, as before, and hashes its key only if there is a candidate.

| Question | Choice | Rejected |
|---|---|---|
| Which keys | A salted hash of the key under the share | The key's own hash: shards are its ranges, so 5% would have been one shard. A random draw does not replay. |
| The salt | From the model, alias and version | One for all would try every new model on the same borrowers. A new one at each start would move keys when a canary is ended and begun again. |
| A call of several rows | Each row keeps its own instant. The call gets 503 unless the alias at one of those instants explains every row. | One instant for all would make live rows replays, which refuse no lag. |
| Feast, when the two versions have different features | 409 | A union of columns would hand a model nulls that it can't tell from real ones. |
| Two people end one canary | `--expect` may name the candidate | With only the holder's number, the second rollback would undo the holder too. |
| Rollback after a withdrawal | None | Kept targets would go on pinning views and rights, so nothing could ever be removed. |
| `max_drop` after a withdrawal | Compares with the withdrawn champion | With no champion the limit holds trivially, so withdrawing would have been a way round a policy. |

A lower share still gathers a promotion's evidence, since another caller may lower it further first, which makes it a raise. Only a share of 0 and a rollback ask no shard for its watermark.

The history checker does not know the hash. It holds each key to one threshold for each candidate, across fresh scores, replays and calls of several rows. A unit test pins how many of 20,000 keys 5% takes.

From the command line on busy cores, a canary's start, its rollback and a withdrawal each took under 1 s, most of it the JVM's start.
