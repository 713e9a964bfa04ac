# An erasure left a borrower's disclosures, and took a merchant's

**Found by** a tester (a model).

**How it showed.** Disclosures of restricted inputs stayed under `purged`, and so did the decisions of a model that reads only inputs. Erasing borrower 9 removed a disclosure of merchant 9.

**Cause.** An entry had no entity type, so an erasure guessed one from the restricted view.

**Fix.** From level 5 an entry stores its key's type. An older one goes by its tables. An entry or decision whose type nothing tells goes with that key's erasure of any type, if that was made at level 5. A purge also looks for the disclosures of types that have no table.

**Tests.** `ErasureReachTest.decisionsAndDisclosuresOfInputsGo` and `aNamesakeOfAnotherTypeKeepsItsDisclosures`.

**Cost.** A field in each entry. A namesake's erasure takes the entries of a model that has neither a table nor a `subject`, and those of 0.4.0 that name only derived views.
