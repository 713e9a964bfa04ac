# Large Avro schemas ended each node that read their topic

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** A hundred small records, each under its own schema of 10,000 fields, ran two nodes out of memory in turn within 100 s. The offset never moved.

**Cause.** A reader kept up to 1,000 parsed schemas, whatever their size. Protobuf's has the same cache.

**Fix.** It also forgets them once their text passes a 128th of the heap, or 16 MiB.

**Test.** `AvroRowsTest.schemasAreKeptOnlyWhileTheyAreSmallTogether`.

**Cost.** A topic that mixes more than that fetches its schemas again and again, and may lag.

**Left.** The bound is each table's, and not the node's.
