# Under a retention, a truncated change feed's view was 410 for good

**Found by** a tester of the operator's tools (a model). After a `TRUNCATE`, 14 of 60 borrowers' live scores got 410, where SQL had no row.

**Cause.** Nothing can retract a purged row, so its note said for ever that it stood.

**Fix.** A row's stamp outlives the retention. Before a read is refused, `EndedRows` asks whether any stamp in the note's times still stood at the read's instant. The key stays known and in the view's portfolio, as earlier instants have said.

**Cost.** Only a read that would have been refused does more.

**Test.** `ExpiredMirrorTest`.
