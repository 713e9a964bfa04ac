# A misspelt optional field summed as a plain 0

**Found by.** A review of the journal, by a model.

**How it showed.** Records name `amuont`, and the sum of an `optional` `amount` is 0 with no mark.

**Cause.** An optional field that is absent is null, by definition.

**Fix.** A field is suspected from the first streamed row with an undeclared name until a row names it. The catalog keeps both instants, and the values that read the field are marked between them.

**Not chosen.** To mark every field that no row has named would mark a sound producer that only leaves out its nulls. To reject names that look alike is a guess.

**No fix is possible** once some row has named the field. A producer that drops it sends the same bytes as one whose value is null, which is what `optional` allows. Leaving the line out makes both a reject.

**Open.** A record still blanks a field that only the upgrade from 0.3.0 made optional, as 0.3.0's manual said it would. To mark that, the shard would have to read the replaced version as it applies the record. That may be in the archive, for which no write can wait. It was not built.

**Tests.** `TopicMishapsTest.anOptionalFieldThatNoRecordNamesIsNoPlainZero`. The blanking has no test.
