# An edited connector sent defaults for nulls

**Found by** a tester (a model), with the real connector.

**How it showed.** The connector lost `value.converter.replace.null.with.default: false` after the apply. An amount that was set to null then counted as its column's default of 500, unmarked.

**Cause.** Only `apply` saw the settings.

**Fix.** Debezium leaves `source.snapshot` null in each change, and its schema has the default `"false"`. So every heartbeat shows what the converter does, and no probe row is needed.
A change from null to the default is a break, and no heartbeat vouches until it ends, since a snapshot would have the defaults too. A feed that never showed a null proves nothing, and breaks nothing.

**Tests.** Two cases of `ProverTest`, and one of `DebeziumProofTest`. MySQL 8.4 was run by hand. Avro and Protobuf were not.

**Cost.** One field in the stored proof. If a later Debezium fills that null, its tables need `furrow gaps close` once.
