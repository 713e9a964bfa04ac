# A row whose `__op` was `d` was stored

**Who found it.** A tester (a model).

**How it showed.** A post, a push, Python, CSV and Parquet each stored it as a row.

**Cause.** Only `__deleted` was read in a flattened record.

**Fix.** `RowReader` refuses such a row, unless a flag deletes it or the table declares `__op`.

**Tests.** `PathsTest.anOperationThatDeletesNeedsItsFlag`.

**Cost.** `__op` must be a single value, and is no longer reported as undeclared.
