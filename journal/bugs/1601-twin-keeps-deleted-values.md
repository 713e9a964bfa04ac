# Of two rows with one id, the deleted one's values stayed

**Found by** a tester (a model), with the real connector.

**How it showed.** Under a deferred primary key, a transaction inserts a second payment 1 of 7 beside the one of 9,000, and deletes the new one. SQL had 9,000, and Furrow a plain 7.

**Cause.** A stamp counted the rows of an id, and the table kept the last one's values, whichever went. A row that an update moved in beside another was not even counted.

**Fix.** Each change carries the digest of `after` less that of `before`. While rows share an id, the stamp sums them. When one is left, the sum is its digest, and the version with that digest is stored again. That holds for any number of rows, and through their updates.

| Weighed | Why not |
|---|---|
| Send `before`'s values with each retraction | It doubles every update in the log, and three rows still need a list of those that stand. |
| Keep a digest in every stamp | Eight more bytes for each row, and a hash of an erased key that no purge would find. |

If no version matches, the newest stays. That is right when the row that went had been stored before a field was added, or has lost a purged key. It can be wrong only if such a row was also updated while it shared its id.

**Tests.** Five cases of `DebeziumChangesTest`.

**Cost.** An update's or deletion's `before` is parsed whole. Not timed.
