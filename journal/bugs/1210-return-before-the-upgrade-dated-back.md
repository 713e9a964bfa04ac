# A row that returned before the upgrade went missing when dated back

**Who found it.** A tester (a model).

**How it showed.** As [1216](1216-returned-row-dated-back.md), under any key, if 0.4.0 had read the return.

**Cause.** A deletion was kept only if the returning record said that its key names a row, and those of 0.4.0 do not.

**Fix.** That of 1216. Only the record that goes beneath must say so, and so earlier instants keep their answers.

**Test.** `UndoneCorrectionsTest.aReturnedRowMayBeDatedBackBeneathItsDeletion`.
