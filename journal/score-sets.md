# Score sets

Scoring a book took one request and one logged decision for each key, and only for a promoted version.

| Option | Verdict |
|---|---|
| A training set, scored by the node that was called | Moves 9 bytes a feature, and a training row has one time where a month's end needs two. |
| A job that the cluster owns | Needs state, a place for results and a protocol for takeover. |
| Stateless pieces, scored inside their shards | Chosen. A dead node costs a retry, and about 13 bytes a row travel. |

**The audit entry can't be skipped.** These scores leave no decisions. A signed pass would need a new secret on every node; instead each piece looks for its
token's entry in the audit log. The defaults are those of that entry's own time, so a retried first call gets the same set.

**`--all` lists keys in pages that take from every shard.** Plain hash order would put a whole piece in one shard, and so on one thread. Cursors had no way to
start at a hash, which would have made paging quadratic; they do now.

2 M keys of a stored view with 20 features, a logistic model, Parquet out. Three nodes and the client shared cores with other work, so compare only within a column:

| | Three runs, in turns | The command's peak memory | 100 keys |
|---|---|---|---|
| `training-set` | 5.9, 4.1, 4.4 s | 1.1 GB | 1.5 s |
| `score-set KEYS` | 3.9, 2.7, 2.8 s | 0.7 GB | 1.4 s |
| `score-set --all` | 3.8, 2.8, 2.9 s | 0.4 GB | |

Python took 2.2 s for all, 0.6 s for a table of 300,000 keys, and 0.03 s for 100. Hundreds of trees would add their own microseconds to each row; that was not timed.

One run with 40 M keys of two features, on the same shared cores: a file of keys took 30 s and 1.6 GB, and `--all` 164 s and 0.75 GB. So the listing does not scale as the
scoring does. The cause was not profiled. That run came straight after the import, while the load may still have been merging; and each page sorts all of a memory table's
entities again before it skips to its hash. Sorting only the next range of hashes is the thing to try.

A page now sorts only the next 16,000 or so. With 3 M keys, mostly in memory tables, the cursor then had 2% of the nodes' CPU, and all listing about 12%.
A page still passes over the table's slots once. The 40 M keys were not run again, so that this was the cause is not confirmed.
