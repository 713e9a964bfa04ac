# An unfinished job's folder, or a table's, loaded as plain files

**Found by** two testers (models).

**How it showed.** A killed Spark job in the dynamic mode loaded 1 event of 50,002. A DuckLake table gave its deleted rows. A bucket hid an empty `_temporary/0/`, and an Iceberg log past 1,000 names. Athena's files, which have no ending, were refused.

**Cause.** Only `_temporary` was known, and only beside a visible file. The download dropped folders' markers, and read one page of `metadata/`. Marks were sought after the listing, so a job that ended between the two showed neither its mark nor its last files.

**Fix.** `UnfinishedJobs` knows the committers' work folders, anywhere under the named folder and beside a named partition or part. A download copies every hidden folder's name, so the same class judges it. Listings before and after that search must agree. DuckLake, Paimon and transactional Hive tables are known by their files' names. Refusing every hidden folder was rejected, since the manual lets users set files aside so.

**Tests.** `BucketsTest`, `FoldersTest`. The folders are laid out by hand: none of those programs was run.

**Cost.** A folder is listed twice. A partition is refused while any job writes its table, since nothing says which partitions that job has yet to reach.
