# Another entity's heavy aggregate escaped the limit of 750 ms

**Who found it.** A tester (a model).

**How it showed.** Scores that read a merchant's `count_distinct` of 1.2 M cards took up to 10 s, unless the merchant was their subject.

**Cause.** A part's reader could not tell a live score from a read, so `HeavyScores` never saw it.

**Fix.** From level 5, a live score asks for its parts as `Kind.SCORE`, which is limited and remembered by part and key. Reads, replays and rehearsals are as before.

**Test.** `AwkwardCallersTest.anotherEntitysHeavyAggregateHasALiveScoresLimit`.

**Cost.** The limit is for each part, so a link, its target and the subject can each take that long in turn.
