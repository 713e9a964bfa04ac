# Very old dates that Spark wrote in its `LEGACY` mode were read some days off

**Found by** a tester (a model). `1000-01-01` was stored as `1000-01-06`, so `--null 1000-01-01` missed it, and `0001-01-01` refused the file.

**Cause.** Spark then writes by Java's old calendar, and says so only in the footer.

**Fix.** `ParquetSource` rebases the columns that Spark itself would: by the notes `legacyDateTime` and `legacyINT96`, or a version from before those. Instants before 1900 also take the offset of the zone that the footer names.
`HybridCalendar` works the shifts out with that calendar, and DuckDB applies them, so `--null` sees the true date.

**Left.** Spark before 3.2 notes no zone, so UTC is taken, and an instant before 1900 may be minutes off. A table that Python has read is taken as it is.

**Tests.** `HybridCalendarTest`, `test_plain_values.py`.

**Cost.** One comparison for each time in such a file.
