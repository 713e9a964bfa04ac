# A partition folder named by a path was dropped

**Who found it.** A tester (a model).

**How it showed.** A flattened frame partitioned by `merchant.country` stored the outer `country`. Partitioned by `payload.__deleted`, a deletion was stored as a row. So it was with a column `payload___deleted`, or a struct with the flag beside flattened columns, and of two JSON flags that disagreed the last won.

**Cause.** Only the header was searched for paths, and folders by the bare name.

**Fix.** Folders and header are one list of names for `FlatColumns`. A flag joined by another separator, one in such a struct, and flags that disagree, are refused.

**Tests.** `EveryWayInTest` now sends every value in a folder's name too, beside each format, and found the first case. `PathsTest` has the others.

**Cost.** None.
