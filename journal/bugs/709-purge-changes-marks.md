# A purge changed marks

**Found by** testers (models). **Partly fixed.**

| Case | State |
|---|---|
| A load hides all of an entity's expired events, and copies differ in `unknown_entity` | Fixed where one load reaches from the first of them to the horizon: the note is held against later loads. |
| A reject's mark from before an erasure counted until the purge took it | Fixed. A read skips the marks that the purge will take. |
| Any other later load, retraction or revert that decides whether any expired row stands | **Open.** A copy that has purged goes by how they stood. |
| Purging one key changes other keys' marks in a source from 0.3.0; a change feed's `moved` notes over expired rows | **Open,** and not tried. Both are known only by reading. |

**Why the third is open.** Once the rows are gone, no copy can tell whether a retraction names the last of them. A 410 would be right, but would let another team's retention refuse live scores.
The cure is a rule that needs no rows: before the horizon of its instant, a row counts if it was ever accepted. That takes a history of horizons, which the catalog does not keep.

**A slip.** The first fix called an entity unknown before its first row was accepted, even where training simulates a later import. `StoreModelTest` found that.

**Tests.** `ExpiredEntitiesTest`, with one case that is expected to fail, and `RejectEffectTest`.
