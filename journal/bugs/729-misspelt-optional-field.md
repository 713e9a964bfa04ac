# A misspelt optional field summed as a plain 0

**Found by.** A review of the journal, by a model.

**How it showed.** Records name `amuont`, and the sum of an `optional` `amount` is 0 with no mark.

**Cause.** An optional field that is absent is null, by definition.

**Fix.** A field is suspected from the first streamed row with an undeclared name until a row names it. The catalog keeps both instants, and the values that read the field are marked between them.

**Not chosen.** To mark every field that no row has named would mark a sound producer that only leaves out its nulls.

**No fix is possible** once some row has named the field, but for [a slip in its name](1113-mended-producer-ends-the-mark.md). Take a producer that leaves out nulls, and a payment with no amount. Take another that has dropped the field, and a payment of 9,000.
Both send the same bytes, and the true sums are 0 and 9,000. The same holds for a new name, against an undeclared column beside a null. Leaving the line out makes both a reject.

**A field that only the upgrade from 0.3.0 made optional.** A record says that it left one out, and the shard notes a doubt if it erases a value of the same time and id. A record that names them all ends that. Each such record costs a look-up.
A plain source looks back only two days, since older rows may be in the archive. A row at another time is taken whole, as 0.3.0's manual said.

**Tests.** Two cases of `TopicMishapsTest`.
