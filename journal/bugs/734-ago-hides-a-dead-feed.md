# `ago` hid a dead feed

**Found by** a tester (a model).

**How it showed.** With the broker out of reach, a sum `ago 1d` scored a plain 100 for 9,100, with a `lag_ms` of 35.

**Cause.** `ago` was taken off every feed's lag. But what a stream has yet to deliver may be late rows, corrections and deletions of any time.

**Fix.** A lag also carries that of its slowest stream, which no `ago` lessens. Keeping only the worst feed would let an old batch table hide a stream beside it.
It is set from level 5 on, so earlier replays and snapshots stay as they were, and nodes of 0.4.0 never get the longer message.

**Left.** A read or score set that names an earlier `event_time` still takes that off, as documented.

**Test.** `EarlierTimesTest`: scores, replays, score sets and training rows, with and without a link. `SeveralEntitiesTest` had asserted the old allowance.

**Cost.** A model that reads a stream only through `ago` is now refused when it lags. A part's answer has the stream's name in it twice.
