# The catalog grew until no node could start

**How it showed.** About 100 abandoned loads that listed 10,000 files each ended the cluster, and it did not start again.

**Cause.** Every list stayed in every node's heap, and nothing bounded the catalog.

**Fix.** A load needs its whole list only while it can be resumed. Once it is published or abandoned it keeps 20 names and a digest of
all. Long lists that must stay whole, those of pending loads and of loads that earlier releases published, are held gzipped.
The catalog counts its bytes by team, and a node refuses to propose what `CatalogBudget` has no room for. That is judged on the node, since it
depends on the heap. Rollbacks, revocations, abandoning and reverting are never refused.

**Tests.** `RegistrySizeTest`, `CatalogBudgetTest`.

**Cost.** The lists of loads that were abandoned before the upgrade are shortened too, which is what lets such a cluster start; their rows
were never visible. A cluster whose catalog is over the budget takes no new definitions, loads or models until its nodes have more memory. Each change is encoded once more on each node,
to weigh it; not measured.
