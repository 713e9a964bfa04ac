# A converter ignored the setting that keeps a null

**Found by** the first run of a change feed in Avro with the real connector. SQL had a null, and Furrow the column's default, 500, unmarked.

**Cause.** `apply` asked for `ignore.default.for.nullables` and not for the converter. Apicurio's 2.6.13 takes that line and never reads it.

**Fix.** Avro and Protobuf now need Confluent's converters, which have the setting [from 7.3](https://github.com/confluentinc/schema-registry/pull/2326). No record tells a default that was stored from one that stands for a null.

**Test.** `DebeziumFaultsTest.avroFromARealConverterGivesWhatSqlGives`. Confluent's converters are not in Maven Central, so it runs Apicurio's in Confluent's framing, on columns without defaults. Snapshots, heartbeats, decimals, a new column and a `TRUNCATE` equal SQL. Protobuf has still been run only with modelled records.
