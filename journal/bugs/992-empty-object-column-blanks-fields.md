# Python stored null for a renamed field beside an empty column

**Found by.** A tester (a model).

**Showed.** Records had renamed `billing.cur`. Flattened by `json_normalize`, they were refused, unless one record's `billing` was null. Then every row got a null. 0.4.0
did the same.

**Cause.** That record leaves an empty column `billing`, which was taken for an object that is null in every row.

**Fix.** An empty column says nothing where the frame has members of that object.

**Tests.** `test_every_way_in.py`.

**Cost.** None.
