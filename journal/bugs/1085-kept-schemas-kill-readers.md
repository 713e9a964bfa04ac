# Large Avro schemas ended each node that read their topic

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** A hundred small records, each under its own schema of 10,000 fields, ran two nodes out of memory in turn within 100 s. The offset never moved.

**Cause.** A reader kept up to 1,000 parsed schemas, whatever their size. Protobuf's has the same cache.

**Fix.** `KeptSchemas` holds the text of all of a node's to a 128th of the heap, or 16 MiB. The decoder with the most forgets its own. A node parses one schema of each format at a time.

**Test.** `AvroRowsTest.schemasAreKeptOnlyWhileTheyAreSmallTogether`.

**Cost.** A topic that mixes more than that fetches its schemas again and again, and may lag.

**Failed attempt.** A bound for each table: sixty tables then filled the heap together. It also forgot the names of undeclared fields, which may be the only sign of a misspelt one. A tester (a model) suspected both, and `LargeSchemasTest` shows them.
