# A view's added feature was a plain null if an older record came after the apply

**Found by** a tester (a model).

**How it showed.** A record from before `debt` was added was stored afterwards, from a backlog or by a replay of rejects. The value was a plain `missing`, and the score was plain.

**Cause.** The reader excuses such a record by its timestamp and event time, while the mark went by when it was stored.

**Fix.** From level 7, a null is also marked if its row is dated, and its record was written, before the field was added. The time comes from the row's provenance, or from a change feed's stamp. The event time alone was simpler, but would have marked for good each true null that a new snapshot brings.

**Test.** `LackingRowsTest`.

**Cost.** One look-up of notes for such a null. A null that the older record spelt out is marked too. A row that an incremental snapshot read again counts as written when it was stored.
