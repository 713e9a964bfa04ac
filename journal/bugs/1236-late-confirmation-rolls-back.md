# A late confirmation of a restore rolled back a sound champion

**Who found it.** A tester (a model).

**How it showed.** A restore was confirmed after 320 s. About 300 calls got 503 while the topic's reader started, and the monitor rolled back.

**Cause.** No topic is read until the confirmation, but only the five minutes after a node's start were excused.

**Fix.** In [the rule of 1233](1233-restart-excuses-a-dead-feed.md), a restore or recovery is an outage from its backup to its confirmation.

**Test.** `InterruptionsTest.aRestoreLastsFromItsBackupToItsConfirmation`.
