# Publishing many backfills got other changes refused

**Who found it.** A tester (a model), who was trying applies at the limits of bug 60's fix.

**How it showed.** After one apply of 5,000 views on three nodes, 2 of 27 other changes got 429, and one took 2.9 s. A rollback waits in the same queue.

**Cause.** The leader proposed every finished backfill at once, and the registry's queue holds 1,024.

**Fix.** It proposes 64 at a time.

**Test.** `ManyBackfillsTest`.

**Cost.** One round of the registry for each 64 views; not measured apart.
