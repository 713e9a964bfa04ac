# Empty nodes could not rescue a full cluster

Shards are even, so all disks fill together. A move swaps one copy, and the swap waited for a healthy majority, which one new copy never makes.

| Option | Verdict |
|---|---|
| A primary refuses by its own disk | One small disk would stop shards whose other copies have room. |
| A file of ballast, deleted when the disk is full | The log's retries would take the room at once. |
| A reserve that is a share of the disk | A laptop with 80 GB free of 1 TB would refuse loads. |
| Each node reports `ample`, `low` or `full` to the catalog, by a share of what it stores | Chosen. Any node refuses at once, by the shard's majority, and the placer and `status` see the same fact. |

Rows in memory count as written. On the 200 MB disks that showed the bug, they would otherwise be several times the reserve.

For disks that fill all the same, the placer may swap out a failing member when the shard has no healthy majority to lose, and begin the
next move before the last is released. Former members keep everything until a majority holds it, as before.

The first version did that at once, and `PlacerTest` objected: a stall of seconds would begin copying stores. It now waits 30 s. The second
then moved copies back to the failing nodes to even them out, which blocked the rescue of another shard. Such nodes now take none.

Decisions may use the reserve, so a cluster that is left full can still use up its disks, and then its registry admits no node.
