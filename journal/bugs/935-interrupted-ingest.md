# Rows of an interrupted `furrow ingest` undid a later correction

**Found by.** A tester (a model).

**Showed.** Ctrl-C ended the command while a stalled link held its rows. They arrived within their deadline, after a correction.

**Cause.** Nothing waited for the writes under way, after a signal or after another batch had failed.

**Fix.** A shutdown hook closes the client and waits for each write to end, which it does once its deadline has passed.

**Tests.** `IngestCommandTest`.

**Cost.** Ctrl-C may take ten seconds, or more in a slow cluster. SIGKILL still waits for nothing.
