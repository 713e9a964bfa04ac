# A clean scrub and a sound restore point, but no restore

**Found by** a tester (a model). The logs and spills were a known limit.

**How it showed.** One object under `files/` was deleted or truncated, of a run that the node still had. `archive scrub` found nothing and `restore_point` had no problem, but every restore was refused.

**Cause.** The scrub read only runs that had left the nodes. A base trusted the one before it, and later asked whether a file had an object of any size. Only a restore read logs, and a spill's digest was taken from whatever was on the disk.

**Fix.** `FullScrub` reads every record, log and file that the window needs. The nodes upload what they still have, and the leader reports the rest and starts afresh.
Unasked, the leader checks the sizes of logs and files, and so does each base. A log is read back before a point names it. A store verifies each file whose digest it has not recorded before that is uploaded.

**Tests.** In `RestoreSimulationTest`: `aFullScrubMendsOrNamesEveryObjectThatARestoreNeeds`, which loses, truncates and flips every object in turn; `theLeaderFindsAShortObjectUnaskedAndRecordsAfresh`;
`noPointNamesALogThatTheArchiveDoesNotGiveBack`; `aDamagedSpillIsNotUploaded`.

**Cost.** Each log is fetched once, which is one more call a second for each node, and new spills are read once more. One node reads the whole window for a scrub. Only a scrub finds a log that is later damaged and keeps its size.
