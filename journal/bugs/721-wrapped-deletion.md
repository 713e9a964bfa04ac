# A deletion in Kafka Connect's wrapper was stored as a row

**Found by.** A tester (a model).

**How it showed.** With paths under `payload`, a sum was 9,100 for 100.

**Cause.** `__deleted` was read only at the top of a record.

**Fix.** Both flags are read in every object that holds all of the table's columns. A true `__deleted` in any other object on a path is a reject, since it may speak of something else. So is an envelope's deletion, and its update needs `fixed_entity`.

**Tests.** `DatabaseModelTest`.
