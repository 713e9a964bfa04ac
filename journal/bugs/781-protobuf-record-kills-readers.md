# One Protobuf record killed each node that read it

**Found by.** A tester (a model).

**Showed.** A record of 8 MB with two million tiny unknown groups ran nodes out of memory in turn. The new test also showed that a message written in 500,000 pieces with
unknown fields held a reader for three minutes.

**Cause.** `DynamicMessage` builds objects for every field, and copies the unknown ones at each merge.

**Fix.** `WireMessage` walks the record once, keeps the last value of each field that a column names, and skips the rest.

**Not chosen.** Dropping unknown fields in the library. Lists and undeclared messages would still be built, and a value of the wrong wire type would pass for zero.

**Tests.** `NestedRecordsTest`: six kinds of filler each allocate less than the record has bytes. Its fuzzing covers the new parser.

**Cost.** Damage inside a field that no column names no longer makes a reject.
