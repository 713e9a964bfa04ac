# The timeline: one Raft group, and a feed

Figures are from one 32-core AMD EPYC machine that other work kept at a load average of 20 to 60. They rank options; later
ones are [at the end](#small-nodes-and-the-leaders-limit-before-040).

## Problem

Writes, loads and alias moves need one order, a copy must answer with no round trip, and a node must know within 5 s that it
has fallen behind. The first trials ruled out a Raft group per shard (0.65 to 0.77 cores and 120 to 150 threads a node, against
0.10 cores for a primary and copies), and showed that one group costs about 1 ms of CPU per entry per member. So there is one
group, its log grows by ticks, and everything else hangs on how nodes follow it.

## Ratis over our own transport

The plan was Ratis's gRPC on a third port, with an interceptor for the recovery gate and a second setup of secrets and TLS.
Reading its sources showed that a transport is four methods behind `RpcType`. Sending them over the connections that nodes
already have removed the port, the second TLS setup and gRPC's threads, made the gate a plain method call on both incoming and
outgoing votes, and let tests cut Raft with the same filter as everything else. We did not build the gRPC version, so there is
no comparison of speed.

The price is Ratis's default appender, which has one request in flight (enough for 50 entries a second) and is less travelled.
Three things in Ratis 3.3.0 bit, each found by a test or a measurement:

| Symptom | Cause | Cure |
|---|---|---|
| Freezing each new leader soon after thawing the last paused writes for 5.0 s, in 2 of 14 runs | The thawed leader steps down holding the server's lock, and waits up to 5 s for its appenders. One of them waits for that lock, to report the higher term. Meanwhile it answers no vote. | The transport reports the term itself, without the lock. Then 0 of 30 runs paused over 2.2 s. |
| A member hung for good after a change of membership | `submitClientRequestAsync` blocks on that lock, whose holder waited for a snapshot from the calling thread. | Requests go through a thread of their own. |
| A member with a damaged log passed the gate and then refused every append | If the open segment ends before the snapshot, Ratis keeps it and reports a gap forever. | Such a log is deleted at start. The snapshot holds all of it. |

Our first guess for the long pauses was split votes, and we widened the election timeout from 500-750 ms to 400-750 ms. The
logs showed that the term had risen by only one, which ruled that out.

## One heartbeat says everything

A heartbeat repeats the node's whole state: process, address, clock, nonce, feed position and shard reports. A leader keeps no
session that a new leader would miss, and no message needs a retry. One rule then does three jobs: a heartbeat is answered only
by a tick proposed after it arrived. That tick proves the node current, is a safe place to restart its feed, and is the moment
to test what the node claims to have seen, which a deposed leader would get wrong at any other time.

To notice a registry that has lost entries, comparing times or indexes is not enough, because a restored registry soon passes
both. Members keep the first and last time of each leader's entries, and a node names an entry by those two.

## Three seconds

A follower of Ratis notices a silent leader after one to two timeouts, so up to 1.5 s. If the new leader then gave everyone a
fresh 1.5 s, losing a leader that is also a primary would take 3 s before any work. So it counts the old leader's silence from
its last Raft message, and gives it only 300 ms more. Time during which the leader itself was paused counts against nobody.

Liveness first meant only "was heard". Behind a one-way partition a primary is heard, reaches a majority of its copies, and never
learns a cut, so its writes would hang forever. A node now also has to follow the feed.

## Placement

The first placement took the emptiest nodes in order, which made fixed triples: on 12 nodes, a dead node's shards all fell on
the same 2 peers. Drawing ties by lot spreads them, at the price that more pairs of nodes share some shard. Choosing the primary
after the members then left nodes with 3 to 5 primaries where 4 was even, with no single handover that helped. Dealing primaries
first fixed that.

## No relays yet

With simulated nodes that each report every 20 ms, the leader's thread took about a quarter of a core at 300 nodes and 55 to 74%
at 1,000. At 3,000 the first version collapsed: heartbeats queued faster than it read them, ticks waited behind them, and leader
after leader stepped down. Since a heartbeat says everything, only each node's newest needs to be kept. With that, 3,000 nodes
ran with cuts in 108 ms at the median. So 1,000 nodes work without relays, but their p99 from report to cut, 134 to 200 ms, misses
the 75 ms that small clusters aim at. The trial leaves out the leader's sockets, which would carry some 50,000 messages a second
each way, so real clusters of that size may need relays after all.

## The smallest node

A 96 MiB heap, the serial collector and only the quick compiler idle at 130 MiB. Halving the idle ticks to five a second brought a
node that is not a member from about 2.1% of a core to 1.6%. Such nodes then ran out of heap in a bulk import. We first shrank the
stores' budget, and then their slabs, and neither was enough: heap dumps showed memory tables at four times the budget. A store
can't flush in the middle of a cut, so what bounds it is how many staged bytes primaries admit. Scaling that with the heap fixed it.

## An outage that the cluster's time missed

The history checker found fresh scores that lacked Kafka records from 5 to 8 s before. One clock was 310 s behind, and the
registry had been down for 8 s. The new leader knew two clocks, took the earlier, and so carried on from the last entry. A
stream's lag is measured in the cluster's time, so the outage was not in it. In a test, 6 s without a leader took 0.1 s.

Starting the new leader's clock from when it applied the last entry did not help: the old leader's last tick is committed, and
so applied, only by the new term. Each member now keeps a bound on when the newest entry was stamped, and the gap is measured
from that. A leader that has just restarted has no such bound. It takes the later of two middle clocks, for at most 6 s. Doing
that at every election was rejected: with one fast clock, `event_time` streams would look stale after each.

## Small nodes and the leader's limit, before 0.4.0

All are from one 32-core AMD EPYC machine that other work kept at a load average of 15 to 70, so they are rough.

[Replication](shard-replication.md#costs-and-pauses-before-040) has how long writes pause when a node fails. Three nodes that shared two cores with four busy loops took writes for 65 s with
no election, no node given up on and no failed write.

| A node with `FURROW_NODE_MEMORY_MIB=256` | Resident | CPU when idle |
|---|---|---|
| Not a member | 130 MiB | 1.6% of a core |
| A member | 155 to 158 MiB | 3.3%, or 4.2% if it leads |

Under `furrow bench --nodes 4 --node-memory 0.25 --borrowers 20000 --rate 300`, each node's private memory peaked at 212 to 235 MiB.
Pages of mapped files, which the system can take back, brought the resident total to between 313 and 374 MiB.

The leader's limit, with five real members and the other nodes simulated in memory, so that their sockets cost it nothing. Every
node reports every 20 ms, and leads four shards that always have a write waiting.

| Nodes | Runs | Report to cut, p50 | p99 | The leader's thread | A change reaches all | Feeds resume after its death |
|---|---|---|---|---|---|---|
| 300 | 2 | 13 to 21 ms | 27 to 51 ms | 24 to 29% of a core | 39 to 95 ms | 0.6 to 0.8 s |
| 1,000 | 3 | 31 to 57 ms | 164 to 200 ms | 55 to 67% | 96 to 121 ms | 0.7 to 1.1 s |
| 2,000 | 1 | 86 ms | 282 ms | 78% | 384 ms | 1.3 s |
| 3,000 | 1 | 108 ms | 323 ms | 87% | 362 ms | 0.7 s |

With Java 25 as `java`:

```sh
./furrow mvn test-compile
java -Xmx4g -cp "cluster/timeline/target/test-classes:$(cat target/lib/node.classpath)" \
  dev.furrow.timeline.ManyNodesTrial "$(mktemp -d)" 1000 4000 20
```
