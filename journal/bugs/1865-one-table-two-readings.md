# Python and the command line read one table differently

**Found by** testers (models), from other projects' bug reports.

| Column | Python | The command line |
|---|---|---|
| A parsed date as an id | Spelt it in its own way and zone, so the row counted twice | Refused it |
| 32-bit floats in runs | Stored the key 123456792 for 123456789 | Refused it |
| UUIDs | `TypeError` | Their text |
| Undeclared bytes beside a list | `TypeError` | Ignored them |
| `pd.Timestamp.max` | 2262 | Refused it as infinite |
| True or false as a holdout's groups | Refused | Took them only from CSV |

`read_many("42")` also read the keys 4 and 2, and any Polars text failed with pyarrow 18.

**Cause.** Each check unwrapped the encodings that it knew, and whatever Arrow did not carry went by JSON, whose spelling had rules of its own.

**Fix.** `_plain.py` takes the encodings off once, and gives each type the value that `ParquetColumn` does. `intact` checks those values and is the only way to them, for rows, labels, keys and holdouts, as Arrow or as JSON. `_signs.py` reduces an undeclared column before anything converts it.
In a file that Arrow wrote, DuckDB's two infinite counts of nanoseconds are times. A holdout's groups have a converter that takes any single value, and `GET .../holdout` lists them.

**Tests.** `test_plain_values.py`. CI does not run it with pyarrow 18.
