# Continuous backup

## The problem

A backup was a whole copy through one machine, so it was taken perhaps nightly, and a restore lost everything since: loads, patches, rollbacks and
revocations. The target was any instant of two weeks, at most 5 s lost with every disk, and under 5% of the main job's CPU.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| Upload a store's files every few seconds | Each is a save on every shard: shards times seconds in puts, and tiny runs. |
| Keep only the newest files, and hide later rows, since the store is bitemporal | Offsets, watermarks' last steps and the catalog's tokens and definitions are not historical. Erasure and retention will drop rows. |
| Each node ships its write-ahead log on its own | Three times the bytes, entries that are never accepted, and somebody must still find the instant that all have reached. |
| One numbered sequence of points, with put-if-absent to fence old leaders | Finding the head means listing 1.2 M keys, and a put that lands late takes its successor's number. |
| **The leader asks the primaries, and writes points in chapters of its own** | |

All that a point says is committed, so a deposed leader's points are true too, and need no fencing. A new leader, a restart and a put of unknown outcome are then one
case: read the newest point, and open a chapter after it. Nodes remember nothing, since each order carries the shard's position.

The registry is shipped as the leader's rulings. The feed was the first idea, but it lacks the answers to idempotency keys, and after a restart of all
nodes nobody has the last second of it. A member gets that back from its own log.

A restore builds what a backup in a folder would have held, a catalog and a position for each shard, so both go through the same `RestoreRules`.
`LastingChanges` is the one place where later changes are added.

## Choices

| Question | Answer |
|---|---|
| How often a base? | Hourly. Every 15 minutes was the plan, but the collector reads every root: 129,000 for 96 shards, against 32,000. An idle shard takes one too, or it would keep every point since from being pruned. |
| From when does a base serve? | From the node's time after the snapshot, not the store's. A merge in between may rest on a load being published. |
| What of an outage? | The log is kept for five more minutes, and then there is a hole. Without a limit an absent archive would stop writes. |
| Splits | A child inherits its parent's base and position, so a split uploads nothing and leaves no hole. If a shard split twice since its base, the counts of hidden rows that an upper half made between the splits are lost. |
| Is a restored cluster backed up? | Only with `--archive`. Otherwise a drill to last week would become the archive's newest state. The command and `status` both say so. |
| Gaps after `--at` | Tables that take HTTP rows still get them, as with `--nothing-lost`. Their windows do lack rows. |
| Who frees a restore's hold? | The new leader, once every copy is there. It also expires, since drills get deleted. |

## Measured

One shared and busy machine; SeaweedFS on loopback; `harrow` with 1,000 borrowers and 6,000 requests/s on three nodes of 2 cores.

| | Result |
|---|---|
| Age of the newest instant, 150 looks in one run | 0.73 s at the median, 1.40 s at most |
| All nodes killed in that run | 0.26 s lost. Three new nodes were ready after 33 s, with 1.1 GB each, and 50 of 50 scores replayed the same. |
| From `archive set` to the first point, with 0.7 GB to upload (two runs) | 19 and 28 s |
| Share of the server's CPU samples in shipping and the SDK (one profile, without compiling or collecting) | 3.2% |
| Of that, reading entries back from the write-ahead log | 1.5% |

I had guessed under 1%, from the bytes. But the benchmark empties the page cache, so each entry was a read from disk. The primary now keeps weak references to
its unshipped entries. Strong ones would have each collection copy a second of payloads. **That change has not been profiled, and no runs by turns with the
archive on, off and cut off have been made.** Nor has the cost of hourly bases, which upload spills and young runs as well as the log. The profile was taken while two test servers
on the machine could share a socket, so it is only a guide.

A third run was ended before its report. While its first bases were due, in its warm-up and on an overloaded machine, it stalled for a second and missed 313 requests.
The cause was not found.

## Copies that resume

A copy's files now wait in `0.incoming` under their SHA-256, and a node takes from its own old store whichever match. I first matched them by name. A test with real stores
showed that every copy has its own random names for the same bytes. Runs that are only in the archive are not sent at all. Others come from the peer even if the archive has them,
so repair does not depend on it.

## When the archive loses an object

The first version was thought to lose an hour of instants at most. Tests showed more:

| Lost or damaged | Did | Now |
|---|---|---|
| A point or snapshot of the last chapter | Refused every restore, since a revocation might be in it | The revocations that can be read apply, and the restore needs confirming, which suspends the old tokens. |
| The last point, when the leader changed | The new leader began from nothing, so no earlier instant could be found. | It follows the last sound point. |
| A chapter's opening | Cut off all earlier chapters | The chapter's first point gives the time of the one before. |
| The bytes of a run that every base names | Spoiled every instant for as long as the run lived | It is read once a week, and uploaded again. |
| A log or point that the newest instant needs | `status` went on showing an age of one second. | The scrub reports it, and recording starts afresh. A refusal names an earlier instant. |

Putting each point twice would have healed single losses, but not a folder deleted by hand. The scrub does not read logs, because the whole cluster's writes would pass through the leader.

Recording also ignored the archive's label. A node with an unmounted folder would ship to its own disk, and the leader's points would name those objects.

## Left

- Only a restore reads the bytes of logs, and a base's spills are not verified before they are uploaded.
- Nobody prunes the points of a cluster that is gone.
- A restore does not replay newer logs from surviving disks, and no write can ask to be acknowledged only once archived.
