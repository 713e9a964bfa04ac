# `--verify` refused files that `load` takes

**Found by.** A tester (a model).

**Showed.** Decimal commas, separators of thousands and headers in another case were refused. A 32-bit column was also verified with other digits than it is stored with.

**Cause.** The file had a reader of its own.

**Fix.** It uses the same rules and options for names, numbers and nulls as other files, with the manifest's features as its declared columns.

**Tests.** `NumberFileTest`.

**Cost.** A file with semicolons whose every fraction could be thousands now needs `--decimal-mark`.
