# After a split, a purged key stayed in the sibling's files

**Found by** a tester of the operator's tools (a model). Twelve days after `purged`, the key was in a dictionary, an archived run and a new backup. No read showed it.

**Cause.** Both children keep the parent's runs, but only a row's own shard has the note that takes its key.

**Fix.** A purge drops all of the other shards' rows from a table that may name erased keys. Dropping only those with such a key would have stated the rule of keys a second time.

**Cost.** The first purge after a split rewrites such a table's shared archived runs, once.

**Test.** `PurgeTest`.
