# A training row is not stale although the cluster was down

**Found by** a tester (a model), from the manual. **Open; no fix was tried.**

**How it shows.** A label from the middle of an outage gets a plain row if its sources are `caught_up` without a topic. Serving would have had no answer.

**Cause.** The catalog keeps no record of the stretches without a tick. New snapshots also keep the doubled rows and rejects of 0.3.0 plain, which has no test.

**Test.** `HiddenOutageTest`, expected to fail.
