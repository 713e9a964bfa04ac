# `furrow ingest` stored most of a file that it refused

**Found by.** A tester (a model).

**Showed.** With one row before `origin`, or with `__deleted` and no `fixed_entity`, the dry run passed, and the real run stored 89 of the other 100 rows.

**Cause.** The command did not know those two settings, and the node checks each of eight batches apart.

**Fix.** A table's description has both. `ingest` checks them before it sends, loads check the origin, and both go by the cluster's time.

**Tests.** `IngestCommandTest`.

**Cost.** One more call. A refusal that rests on stored rows can still come midway, and now says that other rows may be stored.
