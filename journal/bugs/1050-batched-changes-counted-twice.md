# A change feed's records counted twice in a batch

**Who found it.** A tester (a model).

**How it showed.** A file of a topic's records had a re-dated row, and one that was re-dated and deleted. `ingest` gave 100 and 0. A load, import or patch gave a plain 9,100 and 9,000. So did two nightly loads that had one id at two times.

**Cause.** A staged row was compared only with the stream's records, never with any batch's rows.

**Fix.** From level 5 on, a `fixed_entity` source's rows are staged as changes. Where an id gets a second time, the shard notes the batch in a new companion, `outdated`. A read marks a row if a visible batch, published no earlier, has it at another time. A patch or deletion also marks the stream's row. A load of that time ends the mark, as does a revert.

**Failed attempts.** Noting `moved` at both times was ruled out: that note names no batch, so an abandoned or correcting load would mark right values. Chunks have no order, so the last change can't simply win. The first version left the stream's row plain in windows that ended before the patched time, which the model found.

**Tests.** `DatabaseModelTest` with `CONNECTOR_THEN_FILES` failed for 41 of 50 seeds without the fix. `BatchedChangesTest` runs it on a node.

**Cost.** Staging reads the ids of each such entity, and logs a provenance for each row. The source's rows stay on disk from its first batch, as they did from its first streamed change. Each aggregate of a source with such notes makes one more lookup. Batches staged before the upgrade don't mark each other.
