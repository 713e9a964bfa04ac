# One busy merchant blinded a monitor

**Found by** a tester (a model). A shop past the limit of `latest_per` was a model's second entity. Every monitor run, gate run and score set that met it failed whole, so a refusing holder stayed.

**Cause.** Bulk work kept only `gone` to its row.

**Fix.** `Refusals.isOfOneRow` lists the refusals that are a row's. A part's copy sends one in place of that key's values, and the subject's evaluation throws it, as for its own features. A replay counts it as an error,
a holdout leaves the row out, and a score set puts it in `_refusal`. A training set has no column for it, so it is still refused, but names the label. History that is lacking still refuses a whole holdout or score set, since it is lacking for every key.

**Cost.** A new form of a part's answer, used from level 7.

**Test.** `RefusedRowsTest.aSecondEntityThatIsTooBusyCostsOnlyItsOwnRows`.
