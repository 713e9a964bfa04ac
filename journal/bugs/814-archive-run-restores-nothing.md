# `furrow faults --archive` could pass without restoring anything

**Who found it.** A tester (a model).

**How it showed.** Seeds 51 and 751 passed with no restore from the archive.

**Cause.** Only the fault `ARCHIVE_AWAY` noted a restore point, and a short run may not draw it.

**Fix.** A run that has noted none awaits one after its last fault.

**Test.** `ArchiveRunTest`.

**Open.** The checker does not judge retention, monitors, `readers`, a view's deletions, a fault during a restore, or a purge's bytes. No test can fail for that: the workload records nothing of them in which to plant a lie.
