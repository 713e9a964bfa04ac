# A stream that was over 10 s behind no longer came first

**Found by** a reviewer (a model), by reading.

**How it showed.** In simulation, a reader that needs 60% of its core and is 20 s behind fell further behind for as long as the scores lasted.

**Cause.** The governor counted any such stream as lost, by its lag alone.

**Fix.** It is given up only if it would not gain on its records even with a whole core, which its own wait for one shows.

**Test.** `GovernorTest.aStreamThatIsFarBehindStillComesFirstIfItCanCatchUp`. `aStreamThatCannotBeSavedIsGivenUp` is its control.

**Cost.** On full cores, other streams' scores get 429 while it catches up.
