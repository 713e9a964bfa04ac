# A view served a row whose deletion a grown topic had compacted away

**Who found it.** `DatabaseModelTest`, in one of 400 seeds of `CONNECTOR_WITH_TIES`.

**How it showed.** A row was written, the topic grew, and the row was deleted. The topic was compacted, and read as a backlog. The first checks passed, but ten minutes later the deleted row was served plain.

**Cause.** Not traced. The entity has only that row, so no tie is involved.

**Fix.** **Open**, with no attempt yet.

**Tests.** `DatabaseModelTest.aDeletionThatIsCompactedAwayInAGrownTopicStaysMarked`, which is expected to fail.
