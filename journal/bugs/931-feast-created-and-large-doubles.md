# Feast's `created` was taken for a column, and a large double for an integer

**Found by.** A tester (a model).

**Showed.** With Feast's own client, a table whose time is named `created` dated rows by when they were loaded, and a field of that name was blanked. A double of 1e19
failed the whole lookup.

**Cause.** That client adds `created` to every write. Answers were parsed into exact decimals, which are written without an exponent.

**Fix.** Its write drops `created` beside `event_timestamp`. A parsed fraction keeps a point.

**Tests.** `ProtocolsTest`.

**Cost.** None.
