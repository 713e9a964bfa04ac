# One pause got a dealer 409 for a minute

**Found by** a tester (a model).

**How it showed.** After a pause of 0.8 s during a score that takes 120 ms, the next 20 got 409, with advice to change the feature.

**Cause.** `HeavyScores` blamed the entity by the wall clock.

**Fix.** Only 500 ms of the score's own CPU time blame it. A score that is late for another reason gets 503, and its work goes on until it ends or proves too slow.

**Test.** `HeavyScoresTest`. In the tester's script none of the 20 is refused.

**Cost.** A score that only waited gets 503 in place of 409, so clients try it again. `HeavyScoresTest` and `AwkwardCallersTest` expected the 409 there, and now expect that a score which waited is refused in time.
