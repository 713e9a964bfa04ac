# History and the console mixed entity types up

**Who found it.** A tester (a model).

**How it showed.** Borrower 13 was said to be erased when merchant 13 was. A merchant's decision was headed "For borrower 9", and its link dropped the type. In a composite key's table, a borrower had "no rows" and no decisions.

**Cause.** A history with no type took the erasures of all tables. An explanation did not say its type. The console looked a part up as a whole key.

**Fix.** `erased_at` is that of the type that has the key. An explanation has `entity_type`, which the console shows and passes on. Given too few parts, the console names them all.

**Tests.** `AwkwardCallersTest.aMerchantsErasureIsNotItsNamesakes`, and the console's `namesakes.spec.js`.
