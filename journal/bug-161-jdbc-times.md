# The Java client cut JDBC's times to milliseconds

**Found by** a tester (a model).

**How it showed.** An event from JDBC and its correction from a file had different times, and counted twice.

**Cause.** Jackson writes every `java.util.Date` to the millisecond.

**Fix.** A `Timestamp` is written as its instant, and a `java.sql.Date` as its day.

**Test.** `BodyTest`.

**Cost.** Events that were sent before keep their cut times, so sending one again adds a row.
