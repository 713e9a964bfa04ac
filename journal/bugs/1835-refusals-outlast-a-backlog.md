# Scores got 429 for seconds after a stream had caught up

**Found by** a tester (a model).

**How it showed.** After a burst of events, 800 to 6,200 scores were refused once the lag was normal.

**Cause.** The loops got 4.6% of their time back in each 100 ms, so 5 s from a tenth. The governor could not tell a reader that had caught up from one that was behind and had its core.

**Fix.** Readers say when they have caught up. With nothing behind, the share grows by 60% in each review, and is whole in half a second.

**Test.** `GovernorTest.theLoopsHaveTheirTimeBackHalfASecondAfterAStreamHasCaughtUp`.

**Cost.** None was measured.
