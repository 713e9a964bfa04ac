# A flattened deletion was stored as a live row

**Found by.** A tester (a model).

**Showed.** A CSV file, a Parquet file or a push with `payload.id` and `payload.__deleted` was confirmed, and the deleted row counted. As JSON, the same record deleted
it. Before the fix of 744, such input was refused.

**Cause.** `FlatColumns` followed the paths of declared columns, and not the flags beside them.

**Fix.** It finds a flag in an object that holds the whole row. It refuses a second one, one in another object on a path, and the `op` of a flattened envelope.

**Tests.** `PathsTest`.

**Cost.** Those are refused by the column's name, even if no row is a deletion.
