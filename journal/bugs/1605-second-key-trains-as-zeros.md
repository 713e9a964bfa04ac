# A mistyped second key trained as zeros

**Found by** a tester (a model). A label's merchant `007`, for `7`, had counts of 0, and `_unknown_entity` was false.

**Fix.** `UnknownKeys` asks each shard which of a call's distinct keys of each other type no table has by the snapshot, and those rows are marked too. A null key is not, and nor is one of a type without a table of its own.

**Not chosen.** To have each gathered part say so: a part is read for each row and `ago`, and its message is the one that scores use. A score's flag stays its subject's, since `unknown_entity: refuse` would otherwise turn down every new device.

**Test.** `test_entities.py`.
