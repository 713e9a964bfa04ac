# One beat for all streams

## The problem

From the broker to each copy's store, with the registry's tick, a request cost 170 µs of 540 on a small `harrow`: 6,000 requests and
45,000 events a second, on three nodes of 2 cores. Parsing was 6 µs of that. Most was paid for each round and not for each event: two
fetches, packets, a sync, a Raft entry and some thirty wake-ups, fifty times a second, in code that no cache still held.
[An earlier attempt](beat.md) had found that only fewer ticks help, and had 75 ms of freshness to spend. There are now 150.

## What was kept

Streams write on one beat, by the wall clock, and everything else is still synced and cut on demand. The log holds a sync that would
just precede the beat, and the leader waits for the shards that were in the last two. No message or commit rule changed.

Each row is one profile of 16 s, in µs a request over all nodes. The machine was shared: the same code varied by up to a fifth.

| Each on top of the last | Kafka | Peers | Log | Shards' turns | Tick | All | Freshness p50, p99, ms |
|---|---|---|---|---|---|---|---|
| Before, with another TLS library | 46 | 50 | 13 | 14 | 47 | 170 | 36, 80 |
| Readers and the decision log on a beat of 80 ms; a round's writes and answers share a turn | 29 | 38 | 12 | 6 | 37 | 123 | 79, 132 |
| A serving node's small chunks of loads too | 27 | 20 | 6 | 4 | 18 | 75 | 79, 172 |
| Batches unpacked whole, with no proxy or stream for each record | 26 | 21 | 6 | 5 | 19 | 77 | 74, 128 |
| One fetch a round, on a busier machine | 26 | 27 | 7 | 6 | 23 | 89 | 79, 144 |

Unpacking and making records fell from 4.3 µs to 2.3, which the total hides. One fetch took Kafka's client from 11.8 µs to 10.5, in a run
where all else rose by a fifth.

| At 10,000 requests/s | All | Freshness p50, p99 | The longest request, ms |
|---|---|---|---|
| A beat of 80 ms, two fetches | 57 | 85, 181 | 140 |
| **64 ms, one fetch** | 62 | 68, 200 | 132 |

A run has 200 probes of freshness, so its p99 is its worst pause. It was under 150 ms in each run whose longest request was under 55 ms,
and over it in each of the others. The beat went to 64 ms for margin. **The limit is not shown to hold over a long run.**

A trace at 80 ms counted 13.9 ticks a second for 12.5 beats. At the median a round began 13.5 ms before its beat and took 5. The sync ended
2.3 ms after the beat, the tick began at 4.4, and the copies had it at 10.3.

Single events over HTTP, in ms at p50 and p90, from one run of each on quiet cores:

| | One after another | Spaced out | Beside a stream: one after another | Spaced out |
|---|---|---|---|---|
| 0.3.0 | 27, 32 | 18, 22 | 26, 28 | 36, 45 |
| After | 26, 28 | 17, 20 | 27, 39 | 30, 46 |

## Wrong guesses and failures

- We expected the first step to bring nearly all. But the backfill's six chunks a second seem to have brought two ticks each: the first shard's part
  was synced at once, and the rest a tick later. Any periodic writer off the beat undoes the gain.
- A silent reader waits inside its poll, to wake once a round. Records that it took there belonged to no round yet, and a shard that joined
  next stepped the cursor back, so **they were stored twice.** `KafkaFaultsTest` and the history checker both found it before it landed. A cursor now
  refuses to step back within a round.
- A pause of the node made the next rounds start early, and so fetch less. One round now moves the estimate only a little.
- The log and the leader first held any write near a beat, even on a cluster without streams.

## Not built

| Option | Why not |
|---|---|
| A tick of 64 ms for all | Every HTTP write and barrier would wait for it. |
| A beat by the cluster's time | A node's estimate of that jitters by a commit's latency, as much as the margins. A wrong wall clock costs only an extra sync and tick. |
| One frame for a peer's writes | Calls made in one turn can already share a packet, and one reply would let a stuck shard hold up others. |
| A Kafka fetcher of our own | About 5 µs at this rate, for redoing truncation, transactions and leaders. |

## What is left

The aim was 30 µs, and **it is missed by a factor of two.** The two rates fit about 0.3 cores that are fixed, and 28 µs a request. The floor is about 19 µs at 40,000 requests/s.
A tick still costs 7 to 9 ms of CPU over three nodes, in a flat profile of Ratis.

Six nodes of one core, on cores that another benchmark shared, spent 0.8 cores on these threads, with half their scores forwarded on them. Compilers took half of all their CPU, so rounds
missed their beats, and there were 25 ticks a second. Twelve nodes were not run. Several sources of one topic still fetch and parse it apart.
