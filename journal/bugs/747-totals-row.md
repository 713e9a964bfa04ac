# A totals row was scored as a borrower

**Found by.** A tester (a model).

**Showed.** The last row of a score set's keys, `Total`, got a score, and all keys turned to text.

**Cause.** Other files refuse such a row for its empty time, and keys have none.

**Fix.** `Footer` refuses a last key that says that it is a total, and up to five last keys that alone have a space or no digit. `--text` lets a real key through.
Python's `_footer` has the same rule. pandas adds up the keys too, so it also refuses a last row whose index says that it is a total, or whose key is the sum of ten or more others.

**Tests.** `FooterTest` and `test_every_way_in.py`.

**Cost.** It is a guess, which can only refuse. It misses a total in another language below keys that are words.
