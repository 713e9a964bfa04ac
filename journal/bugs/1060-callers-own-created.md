# A caller's own `created` was dropped

**Who found it.** A tester (a model).

**How it showed.** `/write-to-online-store` refused a row whose required field `created` was given, and stored null for an optional one. Release 0.4.0 stored both. `/push` was right.

**Cause.** The column was always taken for the one that Feast's client adds.

**Fix.** That client writes only nulls, and times without a zone. Anything else is the caller's. Such times are refused if the table has the field, since they may be either.

**Tests.** `ProtocolsTest.aCallersOwnCreatedIsStoredByEitherCall`.

**Cost.** Feast's client can't write created times to a table with a field of that name.
