# A view served a row whose deletion a grown topic had compacted away

**Who found it.** `DatabaseModelTest`, in one of 400 seeds of `CONNECTOR_WITH_TIES`.

**How it showed.** A row was written, the topic grew, and the row was deleted. The topic was compacted, and read as a backlog. The first checks passed, but ten minutes later the deleted row was served plain.

**Cause.** The row's id was then given to another entity, so compaction kept only that record. Under `keyed_by_row`, a compaction's gap marked only its own times, since a key's last record was taken to replace its others.
But that record never reaches the first entity. The growth only kept the old row in the topic: one that was read in time stays as well.

**Fix.** That holds only with `keyed_by_entity` too. Otherwise the gap lasts, even for a compaction from before the view was made.

**Tests.** Seed 231, and two in `UndoneCorrectionsTest`.

**Cost.** Such a view is `degraded` after any compaction that it had not read, until a load or until the gaps are closed.
