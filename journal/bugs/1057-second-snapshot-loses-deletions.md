# A second snapshot loses deletions

**Who found it.** A tester (a model).

**How it showed.** Kafka Connect was killed after its snapshot and before it saved an offset, and a row was deleted meanwhile. The sum stayed a plain 9,100 for 100.

**Cause.** Connect sends every live row again, and no record of the deletion.

**Fix.** None is possible in the reader. With the guide's flattened records, a second snapshot is the same bytes as an update of each of those rows, after which the missing row must still count. The guide now says when one happens, and to load the table after it.
