# After a restore, repairs waited for the old archive

**Found by** a tester (a model).

**How it showed.** With the old archive gone, a node with an empty disk was not ready after 150 s, beside two sound peers.

**Cause.** Each empty copy asked that archive for five minutes whether the restore had ended.

**Fix.** It gives up at the first failure if some member serves the shard.

**Test.** `ArchiveRepairsTest.anEmptyDiskThenComesFromPeersWhileTheArchiveIsAway`.

**Cost.** None.
