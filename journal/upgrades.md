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
