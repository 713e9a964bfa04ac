# A misspelt field's mark ends before its rows are mended

**Found by** a tester (a model). Release 0.4.0 never marked them. It is partly fixed.

**How it shows.** A producer misspells an `optional` field, and is then mended. Its first right row ends every entity's mark, and a sum over the misspelt rows is a plain 0 for 9,000.

**Cause.** `SuspectFields` goes by the instant that is read, and not by the rows that count.

**Fix.** A topic's JSON record is rejected if it leaves an optional field out and has nearly its name: in another case, with other separators, or with two letters swapped or one doubled.
That holds after the field's first use too, and `renamed` with a replay mends the rows. A sound table with two such columns declares both.

**Left.** Any other name, such as `amt`, and rows in Avro, Protobuf or calls.

**Weighed, not built.** To mark each value that counts a null from the time of suspicion would leave a sound producer's rare field marked for whole windows.
The catalog would have to keep the undeclared names, and acquit the rows if the first one that names the field has them all too.

**Test.** In `TopicMishapsTest`, where `soDoThoseWithQuiteAnotherName` is a known bug.
