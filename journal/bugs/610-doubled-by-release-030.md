# Events that release 0.3.0 counted twice stayed so after the upgrade

**How it showed.** A change feed sent a payment of 100 to 0.3.0, and then the same row with 120 and a later time. After the upgrade the sum was still a plain 220.

**Cause.** [The fix for change feeds](610-redated-row.md) acts when a change is applied, and these were applied long before.

**What can't be known.** 0.3.0 read `"__deleted": "false"` and stored nothing of it. A change feed that redates an event, and a plain source that gives one id to two events,
leave the same rows. The right sums are 120 and 220. So at the upgrade's instant no rule can mend the first, or mark it and spare the second.

| Option | Why not |
|---|---|
| Keep the newest row of each id | It loses a plain source's events. And a replayed reject is accepted after the records that followed it. |
| A gap over every old source | It marks every value of an upgraded cluster. |
| Survey the shards in the background | Values are plain and wrong until it ends. |
| Mark once the source has had a change | Never marks a plain source, but a quiet feed stays wrong for as long as it is quiet. |
| **Mark at each read, unless the source has shown itself to be plain** | Chosen. It errs towards a mark, and only for ids that have had two times. |

**Fix.** `OldDoubles` has the rule. An id that was streamed before the upgrade is in doubt if it shows at two times, or was sent for another time since its visible row came.
The second covers an event that was redated and then deleted, or redated into a loaded range. Windows with any of its times are marked.

A shard notes an upgraded source's first plain event. From then on it skips the rule, until the source has a change. Both are stored with their instants, so no answer changes later.

**Cost.** While a window reaches back to the upgrade, a read of a change feed, or of a source that has been silent since, passes all of the entity's ids twice.
With 20,000 events, on a busy machine, the median read over HTTP took 10.1 and 6.6 ms in two runs, against 3.4 and 2.8 ms in a plain source. Remembering the clean entities would save that, and was not tried.

**Tests.** Four cases of `WholeOrMarkedTest` fail without the rule. By hand, three nodes of 0.3.0 were upgraded, and gave the same marks on each node and after a restart.

**Limits.** If a change feed's first event in a shard after the upgrade lacks `__deleted`, the marks are off there until its next change.
Training rows from before the upgrade stay as serving saw them, unmarked. An event that 0.3.0 left with a former entity is not found.
