# A purge changed marks

**Found by** testers (models).

**How it showed.** Copies differed in `unknown_entity` after a load, retraction or revert among expired rows, and one gave a view's value where another gave 410.
In a source from 0.3.0, purging one key took `degraded` off another. A reject's mark from before an erasure counted until the purge took it.

**Cause.** Reads saw expired rows until their copy removed them. Whether a source had ever had a change was read from notes that an erasure can take.

**Fix.** A purge's entry commits a `Cutoff`. One function, `Expiry`, turns the cutoffs into a note for each entity, and reads see only that and the rows which it leaves.
The purge stores the note, and a copy that has not purged works it out. A store's `PurgeMark` keeps each source's first change. A read skips the rejects' marks that a purge will take.

| Failed attempt | Why |
|---|---|
| A note with one time since which the entity was known, held against later loads | Copies still differed after any other change, and replays got 410. It was patched three times. |
| An entity is unknown before its first row was accepted | Training simulates later imports. `StoreModelTest` found that. |
| Noting only patches as what a revert can undo | A source's loads can be reverted too. `ExpiredTopicsTest` showed rows that did not come back. |

**Not chosen.** Counting every expired row that was ever accepted: a key that only a reverted load had would become known. Keeping rows without their values: a retention would free little.

**Left.** Copies that had ended different purges under 0.4.0 keep what each noted then. A change feed's `moved` notes over expired rows were not examined.

**Tests.** `UnpurgedTwinTest` and `ExpiredTopicsTest` demand equal answers, refusals included, of copies that purge and that don't. `ExpiredEntitiesTest`, `ChangeFeedTest` and `RejectEffectTest` have the cases.

**Cost.** It takes level 5, and no retention removes bytes below that. The catalog grows by a cutoff for each table and purge. A note has two rows where it had one.
Each read of a view asks the catalog for cutoffs. While a copy is behind a purge, a dormant entity's read makes a second search, and one whose old rows were withdrawn reads them.
