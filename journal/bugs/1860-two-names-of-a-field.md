# Under `renamed`, a record with both names kept whichever came last

**Found by** a tester (a model), with a real broker. A Protobuf schema kept a deprecated `amount` beside `sum`, and payments of 100 and 9,000 gave a plain score of 100.

**Cause.** A second name had a cell over the same converter, and nothing noted that the column was filled. Protobuf gave each unwritten field its default.

**Fix.** The cells of one column share a `SharedColumn`. A value that differs from the one held makes the record a reject, in every format, and for keys, ids and times too. Protobuf's defaults wait until the row ends, and count only if no name gave a value.
Avro and JSON write their zeros, so nothing tells those from a meant 0, and such a record is a reject.

**Cost.** One test for null for each value, in tables without `renamed`. It was not timed.

**Tests.** `NestedRecordsTest.aWrittenFieldBeatsTheDefaultOfItsOtherName` and `twoNamesOfAColumnMustAgree`.
