# Debezium's zoneless microseconds ignored `time_zone`

**Found by.** A tester (a model).

**Showed.** With `time_unit: us` and `time_zone: Asia/Tokyo`, a streamed row lay nine hours from the same row in an export, so a patch counted twice.

**Cause.** Debezium counts a TIMESTAMP without a zone as if it were in UTC, as pandas does. No number shows that, and no setting could say it.

**Fix.** A unit may start with `utc_` or `local_`. From level 5, a table that gains a unit beside a zone other than UTC must say which, as must a command that is given
both. An older table goes on counting in UTC.

**Not chosen.** A key of its own. An old client could have ignored that, and loaded the counts as UTC.

**Tests.** `EveryWayInTest` and `DeclaredFieldsTest`.

**Cost.** A definition with both needs one more word in a new cluster. Clients of 0.4.0 can't load files into a table that has it.
