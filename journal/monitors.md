# Monitors

A gate judged a version once. Nothing looked again, and the holdout was gone when its run ended.

| What to compare with | Verdict |
|---|---|
| The holdout's rows, evaluated at each run | Keeps keys and inputs for good, costs a training set a run, and fails once retention passes them. |
| Deciles in the catalog | Grows every node's heap with each version, and needs a second implementation of each check. |
| The gate's own sample, in the shards | Chosen: the gate's code judges both. Columns of numbers are sorted and keys become ordinals. |

**"Once" is a rule of the registry, and no flag.** A flag on the monitor would be reset by an edit, and two monitors would each use theirs. The alias's own moves decide:
none since its last full promotion may be a monitor's. That matters most with a canary. A shift in the population fails the canary, and then the holder, and then its
predecessor; arming by version would unwind them all. The run names how many moves it saw, and its rollback is in the same entry, so a deposed leader's run does nothing.

**Unmeasurable is not failed,** unlike in a gate: there a doubt stops a change, and here it would cause one.

The first test waited for exactly 600 requests and saw 602: hedged requests are logged twice, and monitors count both.

## Retiring, beside it

Refusing a retired source's writes was not enough. Under `watermark: caught_up` its counts would have sunk to a present, unmarked zero. So retiring opens a gap without an end,
which reads, training and promotion already respect, and which makes coming back safe too.
