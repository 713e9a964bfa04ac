# A restore lost later changes with no mark

**How it showed.** After a restore, a value from before a lost patch was plain, a model that had been rolled back from served again, a version whose failed review
was lost could be promoted, and a new model took the number of a lost one.

**Cause.** A backup is the same bytes whether or not anything followed it. [The earlier attempt](011-restore-loses-late-rows.md#why-a-restore-cant-mark-lost-batches) proved that,
and chose the case in which nothing had. The missing input is the operator's word, so the restore now asks for it.

**Fix.** The catalog keeps each restore with the time of its confirmation. Between the two, the evaluator marks every value, and the registry refuses promotions.
`--nothing-lost` confirms in the entry that restores. Every model's numbers skip those that may be lost.

| Option | Result |
|---|---|
| An accepted gap on every table, as after a recovery from one disk | Built earlier. A gap is a range of event times, so a 1 h window leaves it after an hour, and a model of only inputs never meets it. Neither mends a lost rollback. It also gives HTTP tables two gaps each. |
| A range of acceptance times for the whole cluster | Chosen. One record, and a look at an empty list for each read. |
| Refuse scores until the confirmation | A restore is made to get scoring back. |
| Start new models at 1 under `--nothing-lost` | The word also covers "given up", and a review of a version that was given up may still arrive. |
| Suspend the backup's tokens | Chosen in the end. We first feared to lock every caller out just when the cluster is needed. But the backup can't show which token was revoked, so any that works may be a leak. The restore's administrator can issue new ones at once. Suspended tokens don't count as the administrator who must remain, or nobody could confirm. |
| Leave them as they were, with a warning | Built first. A revoked administrator could make a new token, take a backup, and confirm the restore. |
| Let them read and score, and nothing else | Built second. A revoked reader still read every borrower. |

A training row is marked if its label's time is in doubt. A simulated value is marked if its snapshot is too, since a lost import may have corrected it.

**Tests.** `RestoreGapTest` and `RestoreTest`. Their three expected failures pass.

**Cost.** Callers get 403 until the confirmation, or until they have new tokens. One more command after each restore, and a program that names version 1 of a new model must read the number instead.
