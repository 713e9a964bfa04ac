# A training row was not stale although the cluster was down

**Found by** a tester (a model), from the manual.

**How it showed.** A label from the middle of an outage got a plain row if its sources were `caught_up` without a topic. Serving would have had no answer.
And a new snapshot gave plain rows for labels at which release 0.3.0 had counted an event twice, or had rejected one.

**Cause.** The catalog kept no record of the stretches without an entry. The rules for 0.3.0's doubles and rejects went by the label's instant, and not by the snapshot's.

**Fix.** An entry that comes over 2.5 s after the last one records that stretch itself, so no snapshot can have the outage without the record. A row within it lags by the time since it began,
unless its values are simulated from an import that covers the label. From level 5 on, a snapshot asks for doubles at any label, and takes the marks that the upgrade gave to rejects written by then.

| Weighed | Why not |
|---|---|
| A command of the new leader | A tick may come before it, and a paused leader is not new. |
| Derive outages from the shards' watermarks | A source without a topic has none. |

**What can't be known.** Earlier releases kept no times of ticks, so their outages stay unmarked. Nor is a reject marked that was replayed or discarded before the upgrade to 0.4.0.

**Tests.** `HiddenOutageTest`, and two cases of `WholeOrMarkedTest`.

**Cost.** Two times in the catalog for each outage.
