# Upgrading from the first release

The manual said to upgrade one node at a time, and no cluster had ever run two releases. We built `4ebaef2` and gave three nodes
500,000 imported and 360,000 streamed events, a Kafka topic, loads, a patch, 165 features, linear and ONNX models and a backup. The
busiest borrower had about 300,000 events, so there were checkpoints. We recorded 272 reads, replayed scores and listings, and 154 training rows.

## One node at a time

We expected trouble from the checkpoints, whose pages had been rearranged, and from the heartbeat. Neither gave any. A checkpoint
file describes its own layout and never leaves its node.

The trouble was the registry. Its log holds commands, which every member decides for itself, and [Kafka's readers](stream-readers.md)
had added two. While an old node led, all was well. Once a new one did, the old member failed on `ReportReaderLoad` and restarted
without end, **while `furrow status` showed it as up.** The other two carried on, and no write of 2,731 was lost and no score was wrong.
But had the new leader been the only new member, the registry would have stopped, and the procedure passes through that state.

| Option | |
|---|---|
| Hold the two commands back until every member is new | No outage. But an old member also applies `AssignPartitions` without its new fields, so the members' states would differ. Training's call between nodes had changed too, and the history checker can't run two releases. Not built. |
| Refuse a peer of another protocol version in the handshake | Chosen. A mixed cluster can't form, so it can't be wrong. It costs an outage. |

## With the refusal

| Trial | Result |
|---|---|
| One node upgraded alone | It never became ready, and both sides logged why. The other two served, after a pause of 1.6 s. |
| All stopped, and started on the new code | No write for 7.3 s, and no score for 7.7 s. No write of 564 was lost, and 90,370 Kafka records counted once each. |
| The recorded answers, on each node: after that, after a nightly job, and from the old backup | All equal |
| The same from folders whose nodes had been killed, on `c518ddf` | All equal, and 301,610 Kafka records counted once each |
| Old Java client and command line on new nodes, and the reverse | All equal. The Python client had not changed, and its example ran on both. |

The trial also found that the new check for `a // 100` refused a file that the old release had applied, and whose text may not
change. It now looks only at new features.

A later release can be rolled out node by node only if it adds no command, and decides none differently. To lift that, the registry
would have to record each member's release, and hold new commands back by it.

## Rulings in place of commands

0.3.0 needed a full stop again, and had five editions of its rules, three of them for builds that were never released. Each change
of a rule had to be kept for replay, and one that was forgotten made members differ ([310](bugs/310-upgrade-within-a-release.md)).

| Option | |
|---|---|
| Keep logging commands, and hold each new rule back by a level | Every corrected refusal or reworded audit entry would need a level, for ever, and a forgotten one still splits the members unseen. Not built. |
| Log what was decided, one ruling at a time | Nothing is decided upon an uncommitted state. But a tick would wait a sync behind each command. Not built. |
| Log what was decided, upon the leader's own pending rulings | Chosen. The leader keeps a second registry, the `Draft`, which shares the catalog whenever nothing is pending. |

What the design had not foreseen:

- **A predecessor's time does not name a state.** Two leaders can give the same microsecond, and Ratis may append a deposed leader's
  request in that member's next term. So a ruling names its term too. The model `rulings` fails in 4 steps without that. With both, the
  entry needs no random tag, which pays for the new fields.
- **A ruling can be far larger than its command.** A tick ends every expired load, and each takes its list of files along. Refusing
  an entry of over 7 MiB would then refuse every tick. Rulings are cut into pieces of 1 MiB, and a snapshot holds an unfinished one.
- **Giving up at every void entry never ends.** The leader would drop a good ruling for each bad one that is still in the log. It gives up
  only when one of its pending rulings fails, or another is applied in its place.
- The draft applies each ruling from its encoded bytes. A change that does not survive its codec is refused, where it used to stop the members.

We expected to have to order the leader's appends. They already pass through single threads, so an entry is void only after a failure.

### Cost

The registry's own work for one entry, without Raft or a disk. Three alternating runs on a shared machine; each range has all three.

| Entry | Bytes, 0.3.0 | Now | Leader, 0.3.0 | Now | Follower, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| An idle tick | 21 | 21 | 0.15 to 0.23 µs | 0.7 to 1.6 | 0.11 to 0.15 µs | 0.19 to 0.42 |
| A tick of 12 busy shards | 142 | 142 | 1.0 to 1.3 | 2.3 to 2.8 | 0.6 to 0.8 | 0.7 to 1.0 |
| A tick of 1,200 | 13,095 | 13,095 | 97 to 138 | 137 to 172 | 66 to 96 | 51 to 57 |
| An audit note, with its answer | 230 | 288 | | | | |
| Applying `examples/definitions.yaml` | 1,535 | 1,210 | | | | |
| Placing 1,200 shards | 115,445 | 3,767 | | | | |

The leader applies each ruling twice. At 50 ticks a second and 1,200 busy shards, that adds about 0.2% of a core.

### The released logs

They must still be decided again, since a member may have been killed long after its snapshot. We kept their rules as branches on the
level. A frozen copy of the rules would be thousands of lines that still depend on the catalog's records.

Nothing had compared a replay with what the release itself made of its log. We ran each release's own tests of the registry with a
recorder, and kept 395 logs with their final snapshots. `ReleasedLogsTest` replays them. It showed that a retry across an upgrade can be
refused as a reused key, if its command has gained a field since the snapshot: the key is bound to a hash of the command's JSON. It is never carried out
twice. So a new field of a command must be absent from the JSON while it has its default.

The fixture named 0.3.0 had been written by an early build: all its 28 commands were of the third edition. We wrote it again with `f3a394f8`.

### Trials

| Trial | Result |
|---|---|
| Three nodes of 0.3.0: one killed early, one stopped with a snapshot, one killed at the end. All started on 0.4.0. | Level 4 without a command. An old read and a retried `apply` gave the same answers on each node, and the read did through three changes of leader. |
| One node of either release beside two of the other | It never became ready, and logged why. |
| `RollingUpgradeTest`: six restarts under the wide workload, between this build and one with another level, log format and rule | No violation, with the limits of any one node's fault: no score refused, and no pause of writes over 3 s. |

The second build is this one with four edits. It shows that the machinery works, but not that a later release has held back each
of its formats. Run `furrow faults local --kinds UPGRADE` between the two real builds for that.

## Programs written for 0.5.0

The suite's own examples change with the product, so they can't show that an old program still works. We ran 0.5.0's against the nodes of `461acd18`.

| From 0.5.0, unchanged | Result |
|---|---|
| The 24 guides whose examples the suite follows | 23 ran as shown. `training` differs by the new column `_unknown_entity`. |
| The Python client with its own tests, against a new node | 363 passed. 46 were refused, each for an undeclared name beside a missing optional field. |

The changelog has a step for both. Nothing else differed.
