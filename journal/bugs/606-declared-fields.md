# A field that no row names read as a true zero

**Showed.** A source declared `merchant.fee`, or `ammount`, and 2,000 rows filled neither. The sum was 0, `present` and unmarked.

**Cause.** Release 0.3.0 learnt which fields rows usually have, on each node apart, and doubted only those. A field that was never there was never usual. Five rounds of
thresholds ([021](021-dropped-field.md), [023](023-load-lacks-column.md)) had each moved the hole, since a sound producer and a broken one can send the same bytes.

**Fix.** The definition says which fields are `optional`, and a row names every other. One class, `RollCall`, checks JSON, binary batches, Feast's pushes, loads, files and
Kafka's records. The only stored fact is which fields no row has had (`UnnamedFields`). It ends a new field's exemption, and shows a misspelt optional one.

| Question | Chosen | Not chosen |
|---|---|---|
| Where is that fact kept? | In a catalog record of its own | In the table: a change of the table restarts its readers, so every topic would have restarted at its first record |
| For which fields? | All | Only optional ones: a field that is made optional later could not be told from one that never came |
| Does a load's null count as having the field? | No, only a value, and only once the load is published | By name: a load must have every column, so `--null-column` for a new field, or a dry run, would have made the stream reject its old producers |
| Does a load await a new field? | No, as before | Its nulls would count as covered history |
| One call names a new field in some rows only | Refused | In order of rows: the same call would pass once, and be refused when it is retried |
| A lagging partition has records from before a new field | They pass, if written and dated before it was added | Rejecting them marks entities for times that the field does not cover anyway |
| A table has no rows yet | Nothing is suspect until the first | Stopping promotions there too, as at first: its zeros are true, and the only way on was a made-up row |
| A load lacks an optional column altogether | It passes | Refusing depended on how a JSON file fell into calls |

The lookup that refused a row only if it would erase a stored value is gone too: such a row is now refused without one, or its field is declared optional.

**The upgrade** calls optional every field of a stream that was not usual. Two exceptions: a field with an open `dropped` gap, since that would close the gap, and a table that had loads
and too few streamed rows to learn from, since its loads would lose their check. Release 0.3.0 could not tell a field that half of the rows have from one that none has, so both are
listed as never had until the next row names them. A table of which nothing was learnt is taken as one without rows; at first its fields were never listed, so a misspelt one stayed a plain zero.

What the upgrade adds is a guess, and is kept apart from what the team declared. As one list, it had two faults. Applying the unchanged file took the additions away, and the producers got 400s.
And any field that had ever been null over HTTP became optional, so a nightly load that renamed its column erased it, where 0.3.0 had refused. Now the unchanged list changes nothing, and a load needs
those columns, as it did, until the team gives a list of its own.

**What remains.** Rows that leave out an optional field, or a new one before any row has named it, are nulls, and a sum over them is plain.

**A correction erased what the upgrade had made optional.** Deleting the lookup was a mistake for those fields: nobody had declared them, and 0.3.0 had refused such a row.

| Option | Outcome |
|---|---|
| Refuse every posted row that lacks one | No lookup, but it stops each sparse producer at the upgrade, which the list is there to prevent |
| Keep the stored value | A row would no longer be replaced whole |
| **Look up the replaced row, for these fields only** (`Erasures`) | Chosen for posts. A call that leaves one out pays a round trip to its shards, as in 0.3.0, until the team gives a list. Not measured. |
| **A batch's rows all name them** | Chosen for loads, imports and patches. Asking only for a column let a patch's row erase a value if another row had the field. |

JSON is judged row by row, so a stated null or a deletion passes beside a row that leaves the field out. A binary batch only lists fields, so all of their nulls are looked up.
The lookup precedes the write, so it misses a value that the same call, or another at that moment, is storing. A Kafka record is a whole row, as 0.3.0's manual said, and is not looked up.

**Tests.** `VanishedFieldTest`, `DeclaredFieldsTest`, `ReleasedFormatsTest` and `SavedFilesTest`. The cost for each row, a few operations on a bit set, was not measured.
