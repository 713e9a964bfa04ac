# `--verify` took one of two `prediction` columns

**Who found it.** A tester (a model).

**How it showed.** A CSV file with two such columns was checked against only one.

**Cause.** An exact name skipped the check for duplicates.

**Fix.** It is skipped only if the header has none.

**Tests.** `NumberFileTest.twoColumnsOfPredictionsAreRefused`.

**Cost.** None.
