# The last disk stopped at any lost split, model or gate result

**Found by** an engineer (a model), as what [712](712-last-disk-drops-its-rows.md) left.

**How it showed.** Two disks of three were lost. On the third, one shard lacked rows and another had flushed under a catalog that the log lacked. If that catalog had any new model, result or step of a split, the survivor stopped, and everything since the backup was lost.

**Cause.** Each such change was taken to rest on every shard's rows.

**Fix.** The recovery asks what rests on the shards that do lack rows. A split that was only ordered, or is another shard's, does not, and nor does a gate's result or another shard's page of the annex.
A model's file or a baseline may be gone, but is read by its digest. So its use fails with an error, which says to register the model or run its gate again.

**Left.** The survivor still stops if the lacking shard itself was being split, had a new page of the annex, or had rows of a load that was then purged. The split's children would start past the parent's end, and the page's records have left the catalog.
Neither was tried. `SalvageTest.orHasSplitTheShardThatLacksRows` is expected to fail. No test has a model whose file is gone.

**Tests.** `SalvageTest.soItDoesIfThatCatalogOrderedASplit` and the next.

**Cost.** None.
