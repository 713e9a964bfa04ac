# Restores and recoveries brought back what was withdrawn

**Found by** a tester (a model), for Kafka's rows. The rest was a known limit.

**How it showed.** A restored cluster had an erasure, yet stored the borrower's payment again from Kafka, since it was due in five days. After a recovery from one disk, revoked tokens worked and erased keys were served, with nobody asked.
A folder's restore did ask, but its checklist named neither erasures nor `readers`.

**Cause.** A store takes a row for new if it is both dated and accepted after the erasure, and a restore accepts Kafka's rows anew. A recovery recorded no doubt, and a folder's restore never looked at the archive.

**Fix.**

- A reader drops a record that was written before an erasure which lies between a backup and its confirmation. That covers the erasures that the operator repeats.
- From level 5 on, a recovery awaits confirmation as a restore does. One administrator's token goes on working, which the operator may name.
- A folder that is restored with the original's `--archive` takes the later erasures, revocations, `readers` and `oidc` from there.
- A recovery keeps those that the survivor [was fed](712-last-disk-drops-its-rows.md). Its confirmation repeats those that the archive has, and is refused while that is away. They count from the confirmation, since earlier instants have been answered.

**Not chosen.** A new token for each recovery: the survivor would have to keep a secret in its data folder.

**What can't be known.** Without an archive, a folder is the same bytes whether or not an erasure followed, so the confirmation is taken on trust, and the administrator can read before it.
Every older token and JWT is refused until then, so only the operator can let anybody else in. Refusing the operator too would hide nothing, since they hold the unencrypted backup, and they need to read what they repeat.
A producer that stamps records with their event time hides when it wrote them. Once that time has passed, such a record looks like the borrower's return.

**Tests.** `RestoredTopicsTest`; `RestoreTest.afterARecoveryOneTokenWorksUntilItIsConfirmed`; `RestoreSimulationTest.theConfirmationOfARecoveryWithdrawsAgainWhatTheArchiveHas`.

**Cost.** After a recovery, callers get 403 until `furrow confirm-restore`. Each Kafka record costs a look at the list of restores.
