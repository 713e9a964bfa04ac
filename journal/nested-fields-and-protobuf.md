# Nested fields and Protobuf

Card topics nest (`merchant: {id, mcc}`), and many are Protobuf. Either needed a job that rewrote the topic first.

## Where a path applies

| Option | Outcome |
|---|---|
| The path, or else the field's own name | Rejected. With `country: {path: merchant.country}`, a record without a merchant would give the cardholder's top-level `country`, unmarked. |
| Only in topics | Rejected. A dump of the topic could not be loaded, and the same namesake would be read from it. |
| Always in JSON, Avro and Protobuf; by name in columns | Chosen. A Parquet file or Spark frame that still has the column where a path starts is refused, for the namesake's sake. |

Python sends frames as JSON, so it now fetches the table's schema before every write, and nests flat columns itself. That is one more call.

Paths are in the table's schema and not in `Field`, because the key and the time are nested as often as fields are. They may be edited, since otherwise a typo could not be mended and replayed.

A table without a nested path still takes the flat JSON splitter, behind one test of an array's length. One with a path takes Jackson's parser for every record. Neither was timed again.

## Getting a descriptor

| Option | Outcome |
|---|---|
| Ask the registry for `?format=serialized` | Needs no parser. But Redpanda has it only from 25.2, and Karapace answers 500 for a schema with references (its issue 1263). |
| Confluent's Protobuf provider | Under the Confluent Community License. |
| Wire's parser, then protobuf-java's linker and `DynamicMessage` | Chosen. It brings Kotlin's library. The rules for merging, oneofs and presence stay those of the reference implementation. |

`DynamicMessage` allocates for each record. A walk over `CodedInputStream` would be quicker, but would have to redo those rules.

## What could have been wrong and unmarked

- A value of the wrong wire type, or an unknown value of a proto2 enum, goes to the unknown fields, and the field then reads as zero. Such a record is refused.
- proto2 replaces invalid UTF-8, which would make two keys one. The descriptor asks for the check.
- A plain `int64` time that is unset would be 1970, which a `timestamp` field accepts as a date of birth. It is null.
- Message indexes count messages only, and are zigzag numbers.
- A plain key of 0 and an unset one are the same bytes, so no reader can tell them apart. We first took both for 0, and device 0 then counted every event that had no device.
  Taking both for absent would skip every event of a real entity 0. So the record is refused, as is one with such an id, enum or flag. proto2's declared defaults stand in for no key, id or time.
