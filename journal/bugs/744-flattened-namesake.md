# A flattened column lost to its namesake

**Found by.** A tester (a model).

**Showed.** Records that `json_normalize` had flattened had `billing.amount` and an outer `amount`. The field whose path is the first got the second: 15,000 for 100.

**Cause.** Flat input was read only by name, and only a path's first step was checked.

**Fix.** `FlatColumns` serves CSV, Parquet, Spark and Feast's pushes, and `_paths` does the same in Python. A column that is named as the whole path wins. One of the
field's name is refused beside a sign that the input has the records' own shape. A sibling such as `billing.currency` is one, which a first fix missed: flattening makes no column for a member that no record has.

**Tests.** `EveryWayInTest`, `PathsTest` and `test_every_way_in.py`.

**Cost.** A file whose column was renamed to `amount`, and which still has `billing.currency`, is refused until it is named `billing.amount`.

**What no fix can do.** If no record has `billing` at all, the flattened file has the same bytes as one that gives the field by name, and is read so.
