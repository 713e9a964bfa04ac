# A misspelt field's mark ends before its rows are mended

**Found by** a tester (a model). Release 0.4.0 never marked them. It is open.

**How it shows.** A producer misspells an `optional` field, and is then mended. Its first right row ends every entity's mark, and a sum over the misspelt rows is a plain 0 for 9,000.

**Cause.** `SuspectFields` goes by the instant that is read, and not by the rows that count.

**Weighed, not built.** To mark each value that counts a null from the time of suspicion would leave a sound producer's rare field marked for whole windows.
The catalog would have to keep the undeclared names, and acquit the rows if the first one that names the field has them all too.

**Test.** `TopicMishapsTest.misspeltRowsStayMarkedOnceTheirProducerIsMended`, a known bug.
