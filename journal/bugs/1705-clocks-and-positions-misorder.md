# A fast clock, a compressed log and a grown topic misordered changes

**Found by** a tester (a model), with the real connector.

**How it showed.** A deletion was dropped after a fast clock was put right, and within a compressed transaction of MySQL's. Renumbering left 2 of 20 rows after the topic grew, or 1 as replayed rejects, and an older change cleared a reject's mark. A fast clock also hid a connector's backlog.

**Cause.** The database's times overruled its positions. A compressed transaction has one position. Rows that share an id were counted only within one partition, and any later read cleared a fresh mark.

**Fix.** Times overrule positions only if the sending agrees. Changes at one position of a binlog go by their sending. The count takes any partition, a rejected row keeps its place when the one that had its id goes, and a mark is cleared only by a stamp that replaces the reject's. The watermark leaves out the lead that the database's clock has shown. See [the proof](../change-feed-proof.md).

Counting across partitions first kept a row whose deletion was still unread in the old one, when a twin had come and gone. Such a survivor now yields to an older deletion with its digest.

**Tests.** Six cases of `MirrorRowsTest`, and `ProverTest.aFastDatabaseHidesNoBacklog`.

**Cost.** A part of one binlog event that is sent again is applied again, until the rest of it follows. A fast clock that is put right during an outage leaves the table stale until a snapshot, or for a hundred times its lead.
