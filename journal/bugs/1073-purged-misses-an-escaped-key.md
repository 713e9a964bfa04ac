# An erasure showed `purged` while a reject had the key in escapes

**Found by** a tester (a model).

**How it showed.** A reject without an entity held up no purge if it spelt the key with `\u00fc`, or was encoded twice.

**Cause.** The search split the raw bytes as UTF-8.

**Fix.** It also undoes JSON's escapes, repeatedly, reads the bytes as Latin-1 and UTF-16, and looks at the record's Kafka key.

**Test.** `ErasureReachTest.aRejectHoldsThePurgeUpHoweverItSpellsTheKey`.

**Cost.** A purge's survey reads such rejects several times.
