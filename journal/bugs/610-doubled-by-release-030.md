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
| Mark at each read, unless the shard's events since the upgrade have all been plain | Built first, and a guess: one event that was posted by hand, or came from a second producer, lifted a change feed's marks. |
| **Mark at each read** | Chosen. It errs towards a mark, and only for ids that have had two times. A plain source clears it by loading or sending those events again. |

**Fix.** `OldDoubles` has the rule. An id that was streamed before the upgrade is in doubt if it shows at two times, or was sent for another time since its visible row came.
The second covers an event that was redated and then deleted, or redated into a loaded range. Windows with any of its times are marked.

**Cost.** While a window reaches back to the upgrade, a read of a change feed passes all of the entity's ids twice.
With 20,000 events, on a busy machine, the median read over HTTP took 10.1 and 6.6 ms in two runs, against 3.4 and 2.8 ms without the rule.
In any other source only the ids as of the upgrade count. They never change, so an entity that has no double is passed once and then remembered in the node's cache. That was not timed.

**Tests.** Four cases of `WholeOrMarkedTest` fail without the rule. By hand, three nodes of 0.3.0 were upgraded, and gave the same marks on each node and after a restart.

**Limits.** Training rows from before the upgrade stay as serving saw them, unmarked. An event that 0.3.0 left with a former entity has [its own rule](610-row-given-to-another-entity.md).
