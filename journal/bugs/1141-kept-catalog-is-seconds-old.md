# A node put off writing its catalog for seconds

**Found by** a tester (a model), who kept Raft's messages from one node under load, killed all three, and emptied the other two.

**How it showed.** The recovery lacked erasures, tokens and patches that had been acknowledged up to 3.3 s before, though the survivor was being fed.

**Cause.** After each write of `fed-catalog` the node rested a hundred times as long, counting its two syncs. So it was stalest on a slow disk, whose log is likeliest to be behind.

**Fix.** The rest goes by the catalog's size: a second for each megabyte.

**Left.** A change within that rest, or within one write, is still lost with two disks if the log lacks it too. The recovery's gap and confirmation cover it.

**Test.** `FedCatalogTest`.

**Cost.** In a cluster of two or three, a small catalog is now synced after nearly every change, on a thread of its own.
