# A gate or monitor passed a version that refused its requests

**Found by** a tester (a model). Callers got 300 refusals of 300, for a stopped stream, for `reasons` or for an input that only a canary needed. The check said "0 of 300 failed".

**Cause.** The replay made a training row. It looked at neither the lag, nor `reasons`, nor what the caller had got, and dropped every request that had got 400.

**Fix.** `Blame` is one rule for gates, canaries and monitors. A trial now finds what scoring would, and a refusal counts unless the rival's trial of the same request shares it.
A refused decision keeps that it asked for reasons, as an empty list. Two refusals that no replay meets are taken from the log: 403 where the caller may read the rival's features, and a time limit where the rival is four times as fast.

**Rejected.** Leaving out whatever the rival refuses too. A rollback target that needs an input which callers dropped refuses everything, and would have hidden every failure of the holder.
Counting a lag from before a version was registered: a new source's backlog would fail its gate for a week.

**Left.** Hedges, until [1040](1040-attempts-count-twice.md). A 403 of a JWT's caller is left out.

**Test.** `RivalsTest`.

**Cost.** The rival is replayed on the requests that the version refuses. A gate no longer counts a refusal that the champion shares.
