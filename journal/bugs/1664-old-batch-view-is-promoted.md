# A view whose last load was 400 days old was promoted

**Found by** reading, and shown by a tester (a model). With one or two loads and no `max_lag`, a view of any age was promoted, with a warning at most.

**Cause.** A promotion was refused only once three loads had shown an interval. Not knowing passed for current.

**Fix.** Until loads or a `max_lag` say how old a table may be, a promotion takes it for a nightly one, and refuses it after two days. The refusal says to state `max_lag`. It counts from level 7.

**Left.** A holder's scores over a table without `max_lag` are marked after two intervals, and never refused. A promotion only warns of an accepted gap or a reject.

**Tests.** Two in `CompleteAndCurrentTest`, in place of one that expected only a warning.
