# Python's `post` sent rows with no deadline

**Found by.** A tester (a model).

**Showed.** A push that a stalled link had held up arrived after its call had returned, and undid the same client's correction. A posted row also lost its `None` fields.

**Cause.** Only `ingest` and loads took the path for rows.

**Fix.** `post` knows those calls by their paths, as the Java client does.

**Tests.** `test_writes.py`.

**Cost.** A question for the time before each.
