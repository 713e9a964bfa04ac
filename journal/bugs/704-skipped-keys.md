# `skip_without_key` dropped renamed keys and deletions

**Found by.** A tester (a model).

**How it showed.** A new schema renamed the key, and 300 records vanished with no reject: 100 for 9,100. A deletion with a null entity was skipped too.

**Cause.** The reader could not tell a null key from an absent one, nor a real null from one that Debezium made up for an unlogged column.

**Fix.** From level 5, a record is skipped only if it names its key as null, or `optional` lists the key. `renamed` now takes a key. A keyless deletion is a reject unless the table says [`whole_deletions`](723-placeholder-with-a-default.md).

**Tests.** `DatabaseModelTest`.

**Cost.** A skipped record is parsed twice. Producers that leave nulls out need the `optional` line.
