# An erasure showed `purged` while a reject had the key in single quotes

**Found by** a tester (a model).

**How it showed.** A reject without an entity was Python's `str(row)`, and the key had a colon, a space or `=`.

**Cause.** The search split records by three guesses at their syntax.

**Fix.** `Spellings` tries every stretch of up to a key's length that splits no word or number. It also undoes the escapes of Python and of URLs.

**Not chosen.** Counting every such reject, as for Avro: one bad record would hold up all erasures. Counting stretches inside a number: most timestamps would spell a short key.

**Left.** A record that is compressed, or encoded whole as in base64, spells no key.

**Test.** `ErasureReachTest.aRejectHoldsThePurgeUpWhateverStandsAroundTheKey`.

**Cost.** Up to 256 hashes for each byte of each reading of such a reject. A first version took 10 s for 1 MB on a busy machine, so a record over 128 KiB now counts without a search. A survey now skips those that are newer than every erasure.
