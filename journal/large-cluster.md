# One cluster of 300 nodes

## Problem

Simulated nodes had shown that the registry's leader copes with 1,000. They have no sockets, shards or Kafka readers, so they
say nothing about the rest. We ran 300 real processes under the history checker.

## The set-up

Fifteen virtual machines of 8 AMD EPYC cores ran 20 nodes each, in three zones, with TLS and the default 1,200 shards. The five
members were sized for 4 GiB, and the other 295 with `FURROW_NODE_MEMORY_MIB=256`, which sets JVM options and enforces no limit.
A sixteenth machine ran the broker and `furrow faults watch`. Traffic went through tunnels that used the same cores.
Each run had a new cluster.

The checker's clients define and backfill new views as they go, and from run 3 `--storm` added two clients that promote and roll back
without a pause. The crashed zone had 100 nodes and two members. Up to run 6 its processes were killed, so their page cache survived.
In runs 7 and 8 its machines lost their unsynced writes, the broker had a machine of its own, and the checker ran its wide workload.

## Every run

Commits are named as they stand on main. The builds of runs 1 to 3 were made before rebasing, and lack some unrelated changes.

| Run | Commit | Faults | Result |
|---|---|---|---|
| 1 | 76389b0 | None | **Failed.** The cluster formed, but the Kafka stream did not start in two minutes. |
| 2 | d831b0d | None | No violation in 102,991 values, but slow: at the median a publish took 3.7 s and a promotion 1.9 s. We stopped it during the last reads. |
| 3 | caa764e | Broker frozen 15 s; the leader's zone down 25 s | **Passed:** 210,437 values, 14 backfills, 342 rollbacks. A publish took 0.5 s and a promotion 0.3 s. |
| 4 | d45807d | The leader killed, then a small node | **Failed on availability:** 5 of 1,274 scores were refused as stale. Writes paused 0.9 and 0.5 s. Nothing wrong in 191,634 values. |
| 5 | 6d19ea5, with marks every 400 ms | The leader killed; nodes cut from the broker 20 s; a zone down 25 s | **Failed on availability** at the leader's death: 13 of 531 scores refused, writes paused 2.1 s. Nothing wrong in 226,160 values. |
| 6 | 4bfd075 | Nodes cut from the broker 18 s; a zone down 22 s | **Passed:** 173,343 values, 6 backfills, 299 rollbacks. |
| 7 | 7be07f5 | The leader killed; a small reader of Kafka killed; nodes cut from the broker 20 s; the new leader's zone without power 25 s | **Passed:** 726,946 values, 2,547 rollbacks. Writes paused 0.2 and 0.3 s, and none of 1,494 scores was refused. |
| 8 | 7be07f5 | The leader and a small reader frozen 8 s each; the next leader and another reader killed; the same cut; a zone without power 25 s | **Passed:** 523,248 values, 1,968 rollbacks. Writes paused 0.4 to 1.1 s, and none of 2,584 scores was refused. |

A frozen broker stops the producer too, so run 3 had no records waiting unseen. In runs 5 and 6 the nodes reached the broker through
relays, and we froze those while the producer went on. In runs 7 and 8 the network dropped their packets. Strict scores were refused as stale
from 5 s into that cut until 2 s after it, and at no other time.

The checker judges availability only while exactly one node is down, so it set no limit for the zone, whose crash got some scores refused as stale up to run 6. The slowest write to all
entities took 4.9, 5.6 and 4.7 s at the crash in runs 3, 5 and 6, and 5.0, 3.4 and 3.9 s at the return, when each machine started 20 JVMs at once.
In runs 7 and 8 it took 3.0 and 2.1 s at the crash, and 2.9 and 2.6 s at the return.

## What broke

| Symptom | Cause | Cure |
|---|---|---|
| Run 1: "the brokers do not answer", for every shard | Each of 1,200 shards asked the broker where to start. The calls timed out behind one another, and were all repeated. | Shards that wait share one answer. |
| Run 2: machines 60 to 90% busy with about 200 calls a second | The Java client sent calls without an entity round all 300 nodes. Many such calls touch every shard, so each met a node that had first to connect to all the others. | A client keeps to eight nodes, or to the URLs that it was given. |
| An idle small node used 2.4 to 3.9% of a core | In a local profile, a quarter went to two backfill jobs that woke ten times a second, and more to the compiler. | The jobs rest until a view waits. Then 1.6%, but measured 80 s after the nodes started and not 30 s, which explains part of it. |

Four changes came before run 1, from reading the code, so **no run shows that each was needed**:

- TLS handshakes left the event loops. With only the quick compiler, one costs 13 to 18 ms of CPU for both ends together, so 300 would
  hold up heartbeats for longer than the 1.5 s after which a node counts as dead.
- The first placement waits while nodes keep coming up, or the first few would lead all 1,200 shards.
- A call to all shards waits a millisecond longer for each shard before it races other copies.
- A Kafka reader tells idle shards of its progress as rarely as once a second, where it was every 200 ms.

## The death of a reader

Up to run 6, a dead reader's Kafka partition went to a node that read none. That node had to load the Kafka client, connect to
about 300 others and open 1,200 feeds. In run 4 the stream was over 5 s behind for about 2 s. We blamed the rarer marks, and tried 400 ms in run 5.
It was worse, so we dropped that. The cure was to give the partition to [a node that reads the topic already](stream-readers.md). Every node
that was killed or frozen alone in runs 7 and 8 was a reader, the leaders too.

Cheaper handshakes would have helped too. In a trial on one machine, BoringSSL brought a connection from 13 to 18 ms down to 6 to 9 ms, and offering only
X25519 to 11 or 12 ms. We took neither: the first would also replace the TLS that clients meet, with no time left to test it.

As the zone returned in run 3, a few connections closed with `SSLProtocolException: Unexpected exception`, and were made again. We did not find the cause.

## Memory and CPU

Idle figures are from run 7: every node, over 20 s, a minute after the start, with no tables defined.

| | Resident when idle | CPU when idle | Resident at its peak, in runs 7 and 8 |
|---|---|---|---|
| 295 small nodes | At most 149 MiB | 1.2% of a core on average, 1.8% at most | At most 239 MiB; 250 to 255 for those that read Kafka |
| 4 other members | 1.3 GiB, since they take their whole heap | 3.6 to 4.5% | Up to 1.7 GiB |
| The leader | The same | 13% | The same |

**A small node that reads Kafka has no room to spare in 256 MiB.** Nothing enforced that limit, and a killed node's peak was not read. Under the
narrow workload of runs 3, 5 and 6 the peaks were 217, 226 and 214 MiB. In run 4 an idle small node used 1.6% of a core, and 1.95% at most.
During run 7 it used about 15%, and about 2% afterwards, with the run's tables and two silent topics.

## What these runs do not show

The checked rows belong to 48 entities, so they lie on at most 48 of the 1,200 shards; unchecked rows, marks and load comparisons reach the rest.
The checker was given 15 URLs (30 in runs 1 and 2), and its last reads went to those. The load was light, 250 to 400 calls a second, and each
backfill covered only the run's own few thousand events. Up to run 6 the first Kafka readers were mostly members, which are larger.

## In short

Fifteen 8-core virtual machines ran one cluster of 300 processes and 1,200 shards, in three zones, with TLS. All but the five members had
`FURROW_NODE_MEMORY_MIB=256`. Under a light load it passed the [history checker](../docs/internals/testing.md) through backfills, a cut from the broker, a
rollback storm and the crash of a zone.

| | Measured |
|---|---|
| An idle small node, with no tables | 149 MiB resident; 1.2% of a core on average, and 1.8% at most |
| A small node's peak | 239 MiB resident, or 255 if it reads Kafka |
| The idle leader, sized for 4 GiB | 1.3 GiB, and 13% of a core |
| The leader or a reader of Kafka is killed or frozen (6 times) | Writes pause for 0.2 to 1.1 s. None of 4,078 scores was refused. |
| A zone of 100 loses power (twice) | Writes pause for 2.6 to 3.0 s. No score was refused. |
