# `categories: [7995.0]` matched nothing

**Found by.** A tester (a model).

**Showed.** pandas lists a column of codes with nulls that way, and the feature was null for all.

**Cause.** A string field stores the number as `7995`, and a category kept its spelling.

**Fix.** Python, which knows that it is a number, sends `7995`, and refuses a null. In a model file it may be either, so it is refused unless it is in quotes.

**Tests.** `test_every_way_in.py` and `SeveralEntitiesTest`.

**Cost.** A file that means the text `1.0` must quote it. Registered versions stay as they are.
