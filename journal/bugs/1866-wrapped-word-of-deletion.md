# A word of deletion was missed if it was padded, in bytes, nested or printed

**Found by** a tester (a model), as what [1606](1606-deletion-under-another-name.md) left. A deleted payment of 9,000 still counted.

**Cause.** Only the whole value of a text column was compared with the four words.

**Fix.** One pattern, `UndeclaredNames.TEXT_OF_DELETION`, also takes padding, and a printed object with such a word, `"op": "d"` or `"deleted": true`. JSON, Avro, Protobuf, Parquet, Spark and Python walk undeclared objects and maps, and read bytes as text. Lists and Protobuf's maps are not walked, since an item's operation is its own.
The refusal names the outermost undeclared name, so a table that already lists that object under `ignore` takes its rows as before.

**Cost.** Avro and Protobuf now walk an undeclared object that they skipped. An undeclared text of six or more bytes is decoded if it starts with `d`, `r`, `{` or a space.

**Tests.** `EveryWayInTest.noWayIgnoresANameThatMayCarryARowsMeaning`, `SparkWriterTest.aWordOfDeletionIsFoundInBytesStructsAndMaps` and `test_a_word_of_deletion_is_found_however_it_is_wrapped`.
