# A broker that was put back from a snapshot had records skipped

**Found by.** A tester (a model).

**How it showed.** It gave out the same epoch and offsets again, and 90 records were never read: a plain 160 for 250.

**Cause.** A place in a partition was only an offset and an epoch.

**Fix.** From level 5, spare bits of a lane's lineage hold ten bits of the last record. `Continuity` checks them when a reader starts or has lost touch, and opens a `truncation` gap.

**Tests.** `TopicMishapsTest`.

**Cost.** Up to two more fetches for each partition when a reader starts.

**Limits.** One partition in 1,023 matches by chance. There is no check after an aborted transaction, from epoch 4,095 on, or if the record is gone.
