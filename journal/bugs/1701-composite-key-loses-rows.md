# A primary key of two columns lost rows

**Found by** a tester (a model), with the real connector.

**How it showed.** Three instalments with the key `(loan, n)` and one time gave a plain count of 2.

**Cause.** Rows were told apart by entity, time and one id. The record's key was never read.

**Fix.** A stamp has a hash of the key's other columns, and a row that meets another at its place gets an id of its own. A change of those columns is a break. See [the proof](../change-feed-proof.md).

**Tests.** `MirrorRowsTest`, `EnvelopeTest.aFurtherColumnOfTheKeyTellsRowsApart` and `DebeziumProofTest.aKeyOfTwoColumnsLosesNoRow`.

**Cost.** Each record's key is parsed, and with further columns its rows once more. Not timed. Stamps have new bits from level 7 on. A table of 0.6.0 with such a key is `degraded` until a snapshot or its owner's word.
