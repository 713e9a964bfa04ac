# A second snapshot loses deletions

**Who found it.** A tester (a model).

**How it showed.** Kafka Connect was killed after its snapshot and before it saved an offset, and a row was deleted meanwhile. The sum stayed a plain 9,100 for 100.

**Cause.** Connect sends every live row again, and no record of the deletion.

**Fix.** None is possible in the reader alone. In plain flattened records, a second snapshot is the same bytes as an update of each of those rows, after which the missing row must still count.

**Proof.** Rows A and B are sent. In one history B is deleted unseen, and a second snapshot sends A. In the other B stays, and `UPDATE t SET x = x` sends A.
Keys, values and offsets are the same, and the connector may have restarted in both. B counts only in the second. If all rows were deleted, the second snapshot sends nothing at all.

**Marked.** So the guide adds `add.fields=source.snapshot`, and `SnapshotWatch` opens a gap of cause `snapshot` where one begins in a topic that has had records. Only a later load fills it.
Debezium 3.7.1's embedded engine on PostgreSQL 15 gave `first`, `first_in_data_collection`, `true`, `last_in_data_collection` and `last`. A table's only row is a last one, so the record before it is read too.

**Left.** Avro and Protobuf topics are not watched. An emptied table sends nothing, and an only row passes for the end of a first snapshot that was cut short, or of one in an empty partition.

**Cost.** Each record of a table with `fixed_entity` is searched for the field. A first snapshot into a topic that has other records, even heartbeats, opens the gap too.

**Test.** `SecondSnapshotTest`.
