# A deletion under `operation` or `action` was stored as a row

**Found by** a tester (a model), as what [1560](1560-undeclared-names.md) left.

**Fix.** `operation` and its like are asked about as `op` is. Names such as `type`, `action` and `eventName` are too common for that, so there the text counts: a row in which any undeclared name says `delete` or `remove` is refused until `ignore` lists the name.

**What no fix can tell.** `"status": 9` is a deletion at one lender and a settled loan at the next, in the same bytes. Only refusing every undeclared name would ask, and 1560 says why we don't.

**Columns** at first went by names alone, and six ways in stored `action: DELETE` as a row. CSV, Arrow and Spark have the text at hand, and look at its length and first letter. Parquet never decoded such columns, so it takes one more query for each, which `ignore` spares. That was not timed.
A tester (a model) then found that Python sent each undeclared column of a flat table as nulls, so the node never saw the word. It now sends those words, and still no other text.

**Tests.** `UndeclaredNamesTest`, and `EveryWayInTest.noWayIgnoresANameThatMayCarryARowsMeaning`.
