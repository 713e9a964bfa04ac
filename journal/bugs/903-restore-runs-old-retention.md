# A restore ran the backup's retention at once

**Found by** a tester (a model).

**How it showed.** After the backup, a retention was lifted. The restored cluster had ended 11 of 300 rows before the operator could repeat that.

**Cause.** As in [705](705-restore-reads-kafka-by-old-definitions.md): a step was due, and nothing asked whether the restore was confirmed.

**Fix.** No horizon moves until then. A restore to a named instant needs confirming if the archive shows that a retention changed later.

**Test.** `noHorizonMovesUntilARestoreIsConfirmed`, in the registry.

**Cost.** Rows outlive their retention until the confirmation.
