# One copy's wrong row could reach every copy's scores

**Found by** a review of the documents (a model): contradiction 17 of [808](808-manual-contradicts-itself.md).

**How it showed.** In a test, a round's builder had one other value than a second copy, in an entity outside the sample. The copy took its summary, and gave a sum of 2,008 where its own rows had 2,001. No way is known in which real copies come to differ so.

**Cause.** Copies compared only the number of streamed rows, and the records of one entity in 64.

**Fix.** An offer has the audit's digest of every run that its summaries were made from, loads included. A copy with another digest writes its own.

| Weighed | Why not |
|---|---|
| A digest of just the windows' event times | It would read most of the oldest run in each round. |
| Every copy builds its own | It adds a guard only against a builder that computes wrongly, whose own answers would still be wrong. |

**Test.** `SharedSummariesTest.refusesABuilderWithOneOtherValueThatItsSampleMisses`.

**Cost.** Each such run is read once more after it is written, and after a restart. The audit shares that digest. Copies whose oldest runs are grouped differently share no summary, nor do nodes of two releases. None of this was timed.

**Later.** It cost 38 µs a request, so copies now [compare their files](../upkeep-once.md), and read only the runs that differ.
