# A misspelt optional field sums as a plain 0

**Found by.** A review of the journal, by a model.

**How it showed.** Records name `amuont`, and the sum of an `optional` `amount` is 0 with no mark.

**Cause.** An optional field that is absent is null, by definition.

**Fix.** None yet, and none was attempted. A field that no row has ever named could be marked. But the catalog keeps only the present list of those, and a read of a past instant must not change once the field is named, so that instant must be stored first.

**Tests.** `TopicMishapsTest` has the expected failure. A record's blanking of a field that the upgrade made optional has no test.
