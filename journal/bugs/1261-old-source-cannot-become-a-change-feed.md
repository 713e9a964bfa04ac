# With an archive, an old source could not gain `fixed_entity`

**Found by** a model that compared the manual's promises.

**How it showed.** Debezium's updates were rejected with the advice to add the line, and the apply was refused if the source was over two days old.

**Cause.** A change reads all of its entity's events, and some may be only in the archive.

**Fix.** The apply has every live node fetch the source's history first, as a promotion does, and answers 503 until they have.

**Left.** A node that was down meanwhile reads the archive for its first changes, until it has fetched the history too.

**Test.** `ArchiveTest.anOldSourceBecomesAChangeFeedOnlyOnceItsHistoryIsBack`, in place of the one that asserted the refusal.
