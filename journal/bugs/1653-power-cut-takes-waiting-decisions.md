# A power cut took decisions that had waited for their shard

**Found by** reading, and shown by a tester (a model): with two nodes of three down, a power cut of the third took 114 of 184 decisions that were over a second old.

**Cause.** The spool synced nothing, so a decision was safe from a power cut only once its shard had it.

| Option | Verdict |
|---|---|
| Sync the spool's overflow files | They were written only once a sheet was full or 10 s old. |
| Sync the open sheet when a shard is late | Writing a page back takes away the right to write it, so the loops would [fault](../decision-spool.md#a-mapped-page-is-not-always-writable). |
| **Append late entries to a file of their own, and sync it** | Chosen. It replaces the overflow files. |

**Fix.** At each beat, `LateEntries` takes the entries that were sent at the beat before and are not stored yet. A thread of its own appends and syncs them. So an entry is safe within two beats, 128 ms, and one sync.
A sheet is wiped once its entries are stored or synced. A starting node syncs what a killed one left. The files have the spool's format, so 0.6.0 reads them. A batch that its shard refuses for a lasting
reason is now logged too, where it was retried in silence.

**Cost.** Nothing while shards answer within a beat. Otherwise up to about one sync a beat.

**Left.** A machine or disk that is lost for good still takes the decisions that waited on it.

**Tests.** `LateEntriesTest` and `SpoolTest`.
