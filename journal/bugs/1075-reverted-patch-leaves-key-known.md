# A key stayed known after the patch with its only, expired row was reverted

**Found by** a tester (a model).

**How it showed.** After a retention's purge, a model with `unknown_entity: refuse` scored the key. Without the purge it gave 409.

**Cause.** The note of an entity's expired rows said that one stood, but not which batch had brought it.

**Fix.** If all came in up to six batches, and no batch had withdrawn one, the note names them. None stands once those are reverted.

**What stays.** Any other key stays known, as does one whose expired rows are retracted later. Telling that needs each row's identity, which the retention has removed, or a note that grows with every load.

**Test.** `ExpiredEntitiesTest.aKeyIsUnknownAgainOnceThePatchesOfItsExpiredRowsAreReverted`. With seven patches, `howeverManyPatchesThoseWere` is expected to fail.

**Cost.** Up to two more rows in such a note.
