# The upgrade from 0.3.0 marked right values

**Who found it.** A tester (a model).

**How it showed.** A plain source had one id at two times, or a time corrected by a retraction and a new row. After the upgrade its right totals were `degraded`, Feast's lookups got 409, and no list named the table.

**Cause.** Nothing that 0.3.0 stored says which sources were change feeds, so `OldDoubles` takes each for one.

**Fix.** From level 5 on, a retraction beside its id's new row is no doubt, unless that instant also put the row back. For one id at two times [no rule can tell](610-doubled-by-release-030.md), so the team does: `fixed_entity: false` lifts the marks from that apply on.
`/v1/shortfalls` lists the features that may be marked, with both remedies.

**Limit.** It lists every such source while its windows reach the upgrade. No survey says which have doubles.

**Tests.** Two cases of `WholeOrMarkedTest`, and `ChangeFeedTest.anUpgradeDoubtsNoTimeThatAPlainFeedHadCorrected`.
