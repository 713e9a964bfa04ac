# A deletion was stored as a row if its flag lay in a text or a map

**Who found it.** A tester (a model).

**How it showed.** Beside flattened columns, a push or Parquet file had the whole object as JSON text or a map, with `__deleted`. In CSV the flag was missed in row 4,999.

**Cause.** Only types were searched, and in CSV only the first rows.

**Fix.** Every value of such a column is searched, in Spark too.

**Tests.** `PathsTest.aFlagInsideAnObjectIsFoundInTheLastRow`, `EveryWayInTest.soIsOneInAnObjectThatWasSavedAsText` and `SparkWriterTest`.

**Cost.** A file with an undeclared column that is named as an object on a path is read again for each sign.
