# A read of now hid its stream's lag

**How it showed.** `read` and Feast's `features` gave plain answers from a stream that was 20 minutes behind.

**Cause.** Reads never asked `Feeds`.

**Fix.** A read that names no `as_of` gives `lag_ms`, measured as a score's is but from its event time, and says `degraded` past 5 s. Feast's metadata and both
clients pass that on. A read that names its instant is unchanged, since it must never change.

**Test.** `FreshOrMarkedTest.aReadOfTheNewestInstantSaysHowFarItsStreamIsBehind`.

**Cost.** One look-up of a watermark for each table of a read, not measured. The Java client's `Reading` has two more components.

**Attempt to break it.** A tester (a model) read a stopped and a late batch view through a derived feature, over HTTP and Feast, and the late one from the command line. All said `degraded`.

**Feast's own client.** A tester (a model) used Feast 0.59 itself, and got a value of a silent stream as `PRESENT`, even for a feature service. That client sends only `features`, and drops the metadata. Any other status
becomes a null, so only an error reaches its caller. A lookup of `features` now gets 503 wherever a model with the default tolerance would refuse its lag. A first fix did so only under a new path, which left every
existing repository as it was. The same test shows it.

It costs Feast's callers their answers while a stream lags, which they were told would not happen.

**What a score only marks.** The same tester saw in that client's code that a value across an accepted gap passes as plain too. So does one of a batch view that has missed a load. Such a lookup now gets 409.
A refusal alone would have stopped a 30-day window for 30 days, though its team had accepted the gap. So a lookup may ask for the feature `is_degraded`, which that client passes on, and then gets the values.
The name was first `_degraded`, as in a training set, but a trial with Feast 0.59 showed that it drops a feature whose name starts with `_`. A path that accepts them would have been as short, but would have left them unmarked. `FreshOrMarkedTest.aFeastLookupAcrossAnAcceptedGapDoesNotPassForAPlainOne` shows it, and the test of the idle batch view has the missed load.

It costs a Feast repository one more field for each view, or its lookups while one of their values is degraded.
