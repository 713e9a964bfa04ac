# A borrower's history was gone for a merchant's erasure

**Who found it.** A tester (a model).

**How it showed.** A history of borrower 13 with `as_of` and no type got 410 once merchant 13 was erased.

**Cause.** The erasures of every type were asked whether that instant is kept.

**Fix.** Only those of the type that has the key are.

**Tests.** `AwkwardCallersTest.aMerchantsErasureIsNotItsNamesakes`.

**Cost.** None.
