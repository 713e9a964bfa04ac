# One Protobuf schema's imports filled the heap

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** A record whose schema had 200 imports of 0.9 MB ran its decoder out of 384 MiB.

**Cause.** Each import had the limit of 4 MiB to itself.

**Fix.** They share it. A record past it is a reject, which can be replayed.

**Test.** `LargeSchemasTest.aSchemaWithTooMuchInItsImportsIsRefused`.
