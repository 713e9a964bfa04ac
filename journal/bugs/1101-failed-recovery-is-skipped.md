# A leader served on though its recovery had not been recorded

**Who found it.** A model, while fixing [the last disk's recovery](712-last-disk-drops-its-rows.md).

**How it showed.** In an unfinished build, the recovery's rule threw. The leader went on, so the lost instants were not refused and no gap opened. No trigger is known in a release.

**Cause.** The leader proposed the recovery first, but never looked at the result.

**Fix.** While the recovery is refused, the leader logs nothing, and its own log says why.

**Test.** `PipelineTest.nothingIsLoggedWhileTheCommandThatMustComeFirstFails`.
