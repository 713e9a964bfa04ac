# A misspelt optional field summed as a plain 0

**Found by.** A review of the journal, by a model.

**How it showed.** Records name `amuont`, and the sum of an `optional` `amount` is 0 with no mark.

**Cause.** An optional field that is absent is null, by definition.

**Fix.** A field is suspected from the first streamed row with an undeclared name until a row names it. The catalog keeps both instants, and the values that read the field are marked between them.

**Not chosen.** To mark every field that no row has named would mark a sound producer that only leaves out its nulls. To reject names that look alike is a guess.

**No fix is possible** once some row has named the field. A producer that drops it sends the same bytes as one whose value is null, which is what `optional` allows. Leaving the line out makes both a reject.

**A field that only the upgrade from 0.3.0 made optional.** A record says that it left one out, and the shard notes a doubt if it erases a value of the same time and id. A record that names them all ends that. Each such record costs a look-up.
A plain source looks back only two days, since older rows may be in the archive. A row at another time is taken whole, as 0.3.0's manual said.

**Tests.** Two cases of `TopicMishapsTest`.
