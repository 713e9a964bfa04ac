# DuckDB's view of a Parquet column was taken for the file's

**Found by** a tester (a model).

**How it showed.** With `Amount` and `amount`, a load stored 1250 for 12.50. A decimal of over 38 digits was rounded. A UTC time from an old writer was read in the table's zone.

**Cause.** DuckDB renames a column that differs only in case, reads a wide decimal as a double, and drops the zone of a converted type.

**Fix.** `ParquetSource` takes names, precisions and converted types from the footer. A wide decimal is refused, and so is a label file with two such names.

**Test.** `ParquetTest`, on files that pyarrow wrote. The old writer's file is one of those with its logical type hidden.

**Cost.** Two more queries of the footer for each file.
