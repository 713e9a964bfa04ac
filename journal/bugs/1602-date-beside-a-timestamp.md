# A date beside a timestamp rejected every change

**Found by** a tester (a model), with the real connector.

**How it showed.** Debezium sends a `date` as days, a `timestamp(3)` as milliseconds and a `timestamp` as microseconds. In JSON all counted the table's one `time_unit`, so each record was a reject.

**Fix.** `ConnectTimes` takes each column's unit from the schema that Connect puts beside the record, by the names that Avro's reader already knew. It parses a schema only when its bytes change.
`time.precision.mode: isostring` is refused now, since it ends a time without a zone in `Z`.

**Test.** `DebeziumChangesTest.eachTimeCountsInItsOwnColumnsUnit`.
