# `loads resume` published 5,000 of 8,000 rows

**Found by** a tester (a model).

**How it showed.** A loader died twice at the same chunk, and a refused `loads publish` sealed the load. A resume then sent nothing, and published it.

**Cause.** It stated the files' rows with `rows_may_repeat`, so chunks that had come twice stood in for those that never came.

**Fix.** Only a process that has sent every row allows for repeats. The resume of a sealed load keeps a count that equals the files', and otherwise states an exact one.

**Tests.** `ResumeTest.aChunkThatCameTwiceStandsInForNoneThatNeverCame`.

**Cost.** A load that someone sealed with another count, and whose files repeat a row, needs `loads publish --rows N`.
