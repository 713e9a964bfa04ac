# `apply` took settings that drop or alter changes

**Found by** testers (models).

**How it showed.** A list of tables without the table, `offset.mismatch.strategy: trust_slot` and a truncated column each left plain wrong sums.

**Cause.** The checks listed what is bad.

**Fix.** Only settings that are known to be harmless pass, and the lists of schemas, tables and columns are matched against the definition.

**Tests.** `ConnectorChecksTest`.

**Cost.** A harmless setting that is not on the list must be left out of the definition.
