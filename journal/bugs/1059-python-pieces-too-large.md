# Python sent pieces that a node refuses

**Who found it.** A tester (a model).

**How it showed.** 30,000 rows with 40 nested features, or with a text of 600 bytes, got 413.

**Cause.** Pieces were sized by their top-level cells, and never by bytes.

**Fix.** `pieces` halves a piece until its JSON takes at most 8 MiB. That holds for labels and keys too.

**Tests.** `test_every_shape_may_be_larger_than_a_request`.

**Cost.** Each piece is encoded once more, to measure it.
