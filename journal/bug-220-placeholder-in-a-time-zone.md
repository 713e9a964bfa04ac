# A time zone hid Debezium's placeholder

**Found by** a tester (a model).

**How it showed.** Without `REPLICA IDENTITY FULL`, Debezium dates a deletion 1970. With `time_zone: Europe/Prague` it was stored there, where it did nothing. The deleted row still scored, with no reject and no gap.

**Cause.** The guard looked for the instant 0, after the placeholder had been read as local time.

**Fix.** It refuses a `__deleted` row within a day of that instant.

**Test.** `JsonRowsTest.aDeletionDatedByDebeziumsPlaceholderIsRefusedInAnyZone`.

**Cost.** A row that really has such a time must be retracted with `_deleted`.
