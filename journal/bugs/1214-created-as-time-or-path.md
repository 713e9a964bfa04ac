# `created` was dropped if it was the time column or a path

**Who found it.** A tester (a model).

**How it showed.** `/write-to-online-store` dated an event five days from where `/push` did, and stored null for a field with `path: created`.

**Cause.** Only the fields' names were asked whether the table reads that column.

**Fix.** `FlatColumns` is asked, for every column. Times without a zone are refused, since Feast's client and a caller send the same bytes with different meanings.

**Tests.** `EveryWayInTest.aCreatedThatTheTableReadsIsNeverDropped`. `ProtocolsTest` expected the drop, and now expects the refusal.

**Cost.** Feast's client can't write created times to such a table.
