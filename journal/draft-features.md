# Trying features before they are applied

A feature version can never change, and applying one starts a backfill and adds to every summary. So each experiment stayed in the catalog for good.

| Option | Outcome |
|---|---|
| Apply under a scratch name that expires | Stores something, needs a writer's role, and would be the first way to delete a feature. |
| Send the YAML to each shard | Every shard would parse and decide it, perhaps against different catalogs. |
| Decide it on the node that is asked, and send the resulting views | Chosen. It is `apply`'s own dry run, so the two can't disagree, and nodes still keep nothing between calls. |

What had to be guarded:

- Plans were cached by the features' names, as "feature versions never change". Two drafts may use one name, so a digest of the draft joins both caches' keys.
- A view's own team may always read it. A draft that declared a restricted view again under its author's team would have opened it, and so would one with `readers: "*"`.
- A new feature counts as published at the snapshot. Any earlier, and its values would pass for served, where an applied one's are simulated.
