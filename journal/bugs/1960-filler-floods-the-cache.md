# A large load pushed other views' rows out of the cache

**Found by** reading the disks' counts from the main job on separate machines.

**How it showed.** In spans in which the `cache` thread had worked, a node made about 10,000 more small reads a second. No answer was wrong.

**Cause.** The filler leaves a view that does not fit to its readers, but took a row for one byte a column, which is a fifth of the truth. So it filled all the free room with a sliver of the backfill's million rows.
That pushed out the rows which scores had cached for themselves. The test shows the sliver; that it explains those spans is our inference.

**Fix.** A row counts for what it takes in its file, or for four bytes a column while it is in memory.

**Test.** `CacheFillerTest`.

**Cost.** A row takes about a quarter more in a file than in the cache, so the last view that would only just fit is left to its readers.
