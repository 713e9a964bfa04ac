# Shard copies without elections

## The problem

Three synced copies of 300,000 events a second have to fit, with scoring, on three nodes of four cores. Every write also needs
an acceptance time on one timeline with loads and alias moves, and a copy must know with no round trip up to which time it is
complete, even for a shard that nobody writes to.

## Options

Two prototypes replicated 14 MB/s as 600 entries a second, over 12 shards on 3 nodes. They are in
`experiments/shard-replication`. The figures come from a shared machine, and only rank the options.

| Option | Cost a node |
|---|---|
| A Ratis group per shard | 0.65-0.77 cores, and 120-150 threads |
| A primary and copies, with one synced log a node, before the cost of cuts | 0.10 cores |

Ratis also spent about 1 ms of CPU per small entry per member. Telling each idle shard the time, 40 times a second, would have
cost more than the data. And since the registry has to stamp every write anyway, a second commit point inside each shard adds
nothing. So the cut is the commit point, and the registry names primaries. An exhaustive search of a small model (three copies,
three epochs, two writes, one lost disk) found no violation in 1,374,158 states, and found one for each of five rules when it
was broken.

The price: no write is acknowledged while the registry is down, and each waits for a tick.

## The log is a set of facts

The model matched logs as Raft does, by the previous entry's epoch. That turned out to be unnecessary. The catalog keeps every
epoch's start, so each position belongs to one known epoch, and an entry can be judged alone. That removed a good deal:

- Entries are taken from anyone, in any order. The primary keeps no cursor for a follower and never retransmits; a copy with a
  gap asks any peer. There is one way to catch up, whether one message or a whole disk was lost.
- The write-ahead log has no truncation record, and recovery does not depend on order. A damaged record is only a gap.
- After a failed sync the same records are simply written again to a new file.

## Loads travel in the log

The first design staged a load as finished segments on a majority of each shard's copies, outside the log. That saves one
write of each row per copy. It also makes a second kind of replicated data, which needs its own quorum, repair and transfer in
a move, and an extra rule: a copy may answer for a time only if it holds every load published by then, and publishing must
check the staging against the current members. It was dropped before it was built, so there is no measurement of it.

As log entries, a load's rows are accepted before it is sealed, and it is sealed before it is published. So a copy that is
readable at the publication has them all, by the rule that it already follows. The price is that loaded bytes are written
twice, and that they share a shard's log with its stream. To limit the second, loads have their own queues and connection on
the way to the primary, a primary holds at most 24 MiB of them unapplied, and each shard applies on its own thread.

## Wrong guess: the bytes would be the cost

The first working version ran the protocol on one thread and synced at most every 4 ms. At the trial's load it cost 0.33 cores a
node, three times the prototype: 0.133 on the network threads, 0.113 on the protocol's and 0.079 on the log's. The protocol
does very little for an entry, but by estimate its thread was woken about 2,000 times a second.

| Version | Cores a node | Acknowledged at p50, p99 |
|---|---|---|
| One protocol thread, syncs 4 ms apart; evenly spaced writes (one run) | 0.33 | 17, 30 ms |
| The thread that brings a task runs it, syncs 8 ms apart; evenly spaced | 0.24, 0.24 | 20, 39 ms; 23, 49 ms |
| The same, with writes to all shards in bursts, as a consumer makes them | 0.17, 0.14 | 23, 38 ms; 31, 76 ms |

The two changes went in together, the versions were not run alternately, and the machine's load average rose from 6 to 66 over
these runs. The drop in CPU is clear; how much of the added latency is the 8 ms is not. Callers' own writes are still handed to
another thread on purpose, so that a burst shares frames. The aim of 0.15 cores is met only for bursts. What is left is mostly
the cost of each frame in the transport.

## Two hazards found by reasoning, not by tests

- A copy that takes an hour to download a store needs the log from where that store ends. If it misses one entry meanwhile,
  and its peers trim, it starts again, perhaps forever. A donor now keeps its log from the snapshot on while it lends it.
- The store first called itself damaged when an entry failed halfway. An out-of-memory error or a bug would hit all three copies
  on the same entry, and all three good stores would be set aside. Such a store is now reopened at its last flush.

## The simulation

500 seeds passed at the first attempt, which proves little, so six bugs are planted around the protocol and each must be caught
by the invariant that it breaks. The first run of 100,000 seeds failed at seed 25,319: a shard sent a message when it should
have been idle. The fault was the harness's. A disk failure aimed at a paused process had waited for it to wake, and struck a
second after faults were meant to have stopped. With faults made immediate, all 100,000 passed: 2.5 million faults, 1.4 million
epochs, 209,000 hurt disks, 170,000 stores copied and 18.6 million accepted writes.

Its placement is foolish on purpose. It makes empty copies primary and swaps in learners that hold nothing, so safety does
not rest on the real placer's judgement.

## Costs and pauses, before 0.4.0

Three nodes in one process on loopback, 12 shards, a 25 ms tick without Raft, on a shared and busy 32-core AMD EPYC virtual
machine. The load is 300,000 events a second, as 600 writes of 21 kB. Ranges are over two runs.

| What | Result |
|---|---|
| CPU a node for network, log and protocol, when writes to all shards come together | 0.14-0.17 cores |
| The same, with the writes evenly spaced | 0.24 cores |
| From a write until it is acknowledged and readable on its primary | 20-31 ms at p50, 38-76 ms at p99 |
| Rebuilding one copy of 434 MB by replaying a peer's log | 139-152 MB/s |
| Rebuilding one copy of 411 MB from a peer's store, with verification | 352-388 MB/s |

The CPU figures leave out the threads that encode a write and that apply it to the store.

```sh
./furrow mvn -pl cluster/replication -am test -Dtest=ReplicationCostTest -Dfurrow.measure=true
```

With real node processes on the same machine:

| What | Result |
|---|---|
| Longest pause of writes when one of three nodes is killed or loses its disk, as `ShardFailoverTest` prints it for writes without a deadline | 0.3 s |
| The same when it freezes, the registry leader included (59 freezes) | 1.8-2.1 s |
| The same when two of five nodes are killed and lose their disks, for nearly empty shards that had both (two runs, by script) | 10.5-11.1 s |
| The same while a node is added, and another drained and removed | 0.2 s |
| One of four nodes restarted on an empty disk under light writes, until its 0.9-1.0 GB are current; includes the JVM's start (two runs, by script) | 7.2 s |
