# The Java client sent a rounded float as a key or an amount

**Who found it.** A tester (a model).

**How it showed.** `Body.json` with a key of `123456789f` stored the row under 123456790, and `1234567.53f` became 1234567.50. Files, Python and Spark refuse both.

**Cause.** JSON does not say that a number was a 32-bit float, and the client does not know the table's types.

**Fix.** `Body.json` lists each column's largest float in the media type (`Floats`). The node puts it to the same check as a file's float.

**Rejected.** Refusing every large float in the client would have stopped sound rows of `double` fields.

**Test.** `HttpIngestTest.aFloatIsRefusedOnlyWhereItHasProbablyBeenRounded`.

**Cost and limits.** The list holds 4,096 characters, about 200 columns; beyond that, those with the smallest floats go unchecked. An older node ignores it.
The inputs of a score or a read are not checked so: they are no rows, and a `Float` there counts by its shortest digits.
