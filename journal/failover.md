# Failing over within three seconds

## Problem

When one node dies or freezes, writes must resume within 3 s and no score may be refused. In 440 such faults, five paused writes for
longer, the worst for 21.6 s, and nothing was logged. The short mix failed on two cores. The median pause was 1.6 s.

## The long pauses

The first try, 288 faults in the failed seeds on idle 8-core machines, paused nothing for over 1.9 s. More data did not help
either. Eight busy loops beside the cluster did: 24 of 80 returns with an empty disk paused writes for over 3 s. Every long pause that
we looked at began 6 s after the node had started, which is when the placer first hands a returned node primaries.

Polling `furrow status` showed the cause: copies that were `primary` and `catching_up` at once, up to 40 s behind. A node reported
what its **log** held. Entries reach the log at the speed of the disk, and the store at the speed of a cold JVM. A primary answers a
write when it has applied it, so every writer waited for the backlog, and so did the Kafka streams.

Reports now carry each copy's lag. A copy is preferred as primary, or swapped in as a member, only within 0.5 s of the cut. A node
gets primaries for balance only after 15 s without lag on any shard, and a primary 1.5 s behind gives way to a current copy.

`furrow faults local --kinds EMPTY_DISK --faults 36 --ballast 12000`, seeds 9192, 9195 and 9198, three nodes, beside eight busy loops:

| | Faults | Over 3 s | Median of each run | Longest | Scores refused |
|---|---|---|---|---|---|
| Before | 108 | 51 | 2.0 to 4.0 s | 23.4 s | 280 of 67,098 |
| After | 108 | 0 | 0.4 to 0.5 s | 1.1 s | 0 of 66,623 |

Answering a write at its cut, before it is applied, would also have ended the pause. But the answer says whether the store took the
write, which Kafka offsets and sealed loads depend on.

## Knowing of a death sooner

| Option | Verdict |
|---|---|
| Wait less than 1.5 s for silence | Not tried. A saturated node can be silent that long, and a false alarm moves its primaries and partitions. |
| Take a closed connection for death | Any reset would cause an election. |
| After a closed connection, ping the node | Chosen. A killed process refuses at once, and a live one answers. |

If the node was the leader, the members stand for election in turn, 200 ms apart, through Ratis's hand-over call. A kill now pauses
writes for about 0.3 s, most of it the 250 ms that a reply waits for every copy to show the write. A freeze, a power cut or a
partition closes nothing, and still takes 1.8 s.

## Two cores

We expected to have to make nodes cheaper. But in the failed runs that we read, no write was late. Scores were refused because a node
that restarted within 1.5 s was never missed, kept its Kafka partitions, and took over 4 s to read them again from a cold start.

The short mix's faults at the full workload, seeds 1 to 4, on 2-core virtual machines:

| | Runs passed |
|---|---|
| Before | 5 of 9 |
| After | 8 of 8 |
| After, beside two busy loops | 3 of 3 |
| After, on one core | 2 of 3 |

On one core, the failed run was still 25 s behind on the topic from an earlier fault, and its leader lost the one follower left for
long enough to step down. These machines were faster than those of [the earlier runs](history-checker.md), which failed 5 of 5.

## What Ratis's and Netty's sources showed

We read Ratis 3.3.0's server (appenders, elections, the leader's and follower's states, snapshots and the applier), and Netty 4.2.7's
bootstrap, decoder and flush handler.

| We had assumed | In fact | Now |
|---|---|---|
| **A follower holds what it confirms.** | While it syncs an append, it takes any other that starts at the same index for a repeat, whatever its term, and confirms it. A new leader could commit an entry that only it held. `RaftGroupTest` reproduces this. | That mode is off, and a member handles one message at a time. |
| A vote sees every confirmed entry. | Entries are added after the lock is released, so a vote can come in between. Not reproduced. | The same. |
| A member on an old disk catches up. | Not if that disk ends in entries that were since overwritten, and the leader remembers it as current. The leader goes back one step, returns to what it remembers, and so on for ever. The checker met this once, in seed 12052. | The leader forgets what such a member had confirmed. `RecoveryTest` reproduces it. Against stalls that we have not met, a member whose log stands still while the registry works is replaced. |
| A failed call is retried after a pause. | A failed snapshot is sent again in a tight loop, and a rejected one takes the lock that a leader holds while it steps down. | Both are treated like appends. |
| A stuck leader has committed entries to apply. | An exception ends the thread that commits and steps down, and heartbeats go on. That fits the one 8-minute stall too, which remains unexplained. | A leader that applies none of its log for five checks is restarted. No test provokes this. |
| Connecting does not block. | Netty looks names up on the event loop. | They are looked up on another thread. |
| A failed connection closes. | Not if no socket could be made, so a link stayed silent for good. | It counts as closed. |

No mismatch was found between the shard protocol and its [rules](../docs/internals/replication.md#the-rules).

## The rest

- **A learner "still restoring"** was the checker's doing. It saw the cluster whole, then allowed a move that began afterwards only 5 s.
- **A backup could hang** for two minutes, in 2 of 2 runs of backups among moves. When the members had missed its instant, it asked a retiring
  copy, which gets no more entries. That now refuses, and any copy gives up after 10 s.
- **A killed node's ports stayed in use.** Local clusters took ports from 15,000 to 32,000, believing those below the system's range for
  outgoing connections. Some machines use 16,384 to 32,767, and there a broker once lost its port while it started. A socket that is given a
  dead node's port blocks it for a minute, which fits what was seen, though we did not catch one doing so. Ports are now chosen
  outside the real range, and outgoing sockets allow reuse.

## Slow elections

Two later runs of the checker paused writes for 3.5 and 7.2 s, and nothing said why. We ran their faults again with Ratis's election log on, on 8-core
virtual machines, and found three causes.

| Cause | Cost | Now |
|---|---|---|
| A node that was told to stop closed its shards and its member, and its ports only a second later. Nobody saw it hang up. | About 1 s | It hangs up as soon as its shards have stopped. |
| Members stood in the order of their names. One that was an entry short was turned down, and the next then waited a whole time-out. | 0.5 s | They first ask each other where their logs end. |
| A new member was called ready once it had the log. It won the next election, and then had 8,000 entries to apply, with a change of threads for each. | 5 s, on a saturated machine | A follower applies on Ratis's thread, and `/ready` waits for it. |

We inferred the third from the log's positions and times. The checker met its twin: a new member that Ratis had left stuck between two snapshots, and that was called ready.

| Four nodes | Build | Median pause | Longest | Scores refused |
|---|---|---|---|---|
| Seed 33031, 30 restarts | `1838cb8` | 1.2 s | 2.1 s | 0 of 52,843 |
| | `3f10189`, with all three | 0.35 s | 2.1 s | 0 of 54,144 |
| Seed 31301, 20 old and empty disks, beside four busy loops | `1838cb8` | 2.0 s | 3.2 s | 0 of 28,283 |
| | `cb68b08`, with the first two | 1.0 s | 6.0 s | 12 of 28,495 |
| | `3f10189` | 1.1 s | 2.3 s | 0 of 29,873 |

The short mix's faults at `1838cb8` passed all eight runs that finished on idle 2-core machines, with a longest pause of 2.6 s.
