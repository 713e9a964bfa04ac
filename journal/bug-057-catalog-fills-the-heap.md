# The catalog grew until no node could start

**How it showed.** About 100 abandoned loads that listed 10,000 files each ended the cluster, and it did not start again.

**Cause.** Every list stayed in every node's heap, and nothing bounded the catalog.

**Fix.** A node shortens a long list to 20 names and a digest of all before it proposes the load, and `loads resume` compares that digest. Lists from earlier releases are held
gzipped, and stay whole until the catalog has 100,000 such names; later ones are shortened as they are read, in the same way on every copy.

The catalog counts its bytes by team, and a node refuses to propose what `CatalogBudget` has no room for. That is judged on the node, since it
depends on the heap. Rollbacks, revocations, abandoning and reverting are never refused.

**Failed attempts.** Shortening a list only once its load had ended left every list in the log, and a restart took longer to replay it than the reproduction script waits.
Gzipping alone did not let a cluster start that had died of 109 pending loads.

**Tests.** `RegistrySizeTest`, `CatalogBudgetTest`, `CommandLineTest`.

**Cost.** A load no longer names more than 20 files, nor do an upgraded cluster's loads past those 100,000 names. A cluster whose catalog is over the budget takes no new definitions, loads or models until its nodes have more memory. Each change is encoded once more on each node,
to weigh it; not measured.
