# Deletions were still stored as rows

**Who found it.** A tester (a model).

**How it showed.** With `payload___deleted` in Python or JSON, a flag inside a Spark struct or a CSV's object, and `op` beside columns given by name.

**Cause.** Nested and flat input each had their own list of signs, and the check of whole objects was a second call that Spark and CSV left out.

**Fix.** `DeletionSign` lists each sign and its flattened spellings, for `RowReader` and `FlatColumns` alike. The one call that checks flat input also looks into objects.

**What no fix can do.** Unless a path leads through `after`, nothing says that `op` is Debezium's. A change feed's deletion and a ledger's debit are the same bytes, `"op": "d"`. A refusal would stop the ledger's stream, which may rely on undeclared fields being ignored.

**Tests.** `EveryWayInTest.noWayStoresADeletionAsARow`, which found 14 cases; `SparkWriterTest`; `test_a_doubtful_shape_is_refused`.

**Cost.** Flat input with an undeclared `op` is refused whatever it holds, if a path leads through `after`.
