# Scaling out

## The question

Does Furrow keep its cost per request as machines are added, and does it hold a large lender's whole load on 48 cores? The
goals were 80% efficiency up to 400,000 requests/s and 3 M events/s, and p99 <= 15 ms at full size.

## The second round

These runs came after the work on [reads](read-speed.md), [readers](stream-readers.md), [pacing](pacing-loaders.md) and overload. They needed no
change to Furrow. Each node, driver and broker had an AMD EPYC virtual machine to itself, with 4 GiB a core. Every run used TLS, tokens,
three synced copies and the decision log. Traffic went through tunnels that use the machines' own cores, and equally loaded machines differed by half in CPU time.
**Each row is one run.**

### Full size

40 M borrowers and 2,000 features, at 40,000 requests/s and 300,000 events/s for 30 minutes, from one driver. **The history was 200 M events over
30 days, or five a borrower, where the real thing has 778 B.** The run added 585 M. The stored views alone take 380 GB in three copies, and a machine
had 32 GiB of disk, so the 48 cores were 24 nodes of 2. The backfill was 2 B rows of one value, as fast as the nodes let it, into a view that no model read.

| | Run 1, `7be07f5` | Run 2, `387c4c2` |
|---|---|---|
| Machines | 3 cores and 12 GiB, with the node pinned to 2 cores | 2 cores and 8 GiB |
| Importing the history and 800 M stored rows | 165 s | 294 s |
| The 2 B rows | 3 min 35 s, of which 10 s to publish | 10 min 19 s, of which 26 s |
| Power loss | A node for 45 s. Then, during a further load of 600 M rows, the leader, which also read Kafka, for 20 s. | One of Kafka's two readers for 45 s, during the backfill |
| p50, p99, p99.9, longest in ms | 2.5, 10.5, 26, 254 | 2.2, 11.1, 43, 1,000 (a miss) |
| Misses, of 72 M | 0 | 9, refused for overload as the backfill ended |
| Wrong answers | 0 of 71,986 | 0 of 71,986 |
| Freshness p50, p99 in ms | 61, 140 | 65, 258 |
| Requests per CPU-second, loads included | 4,128 | 3,453 |

**Run 2 meets the goal on 48 cores in all, at that depth of history.** Its p99 is over the whole 30 minutes. During the backfill and the minute after it, 55 windows of 5 s,
or about four in ten, had a p99 over 15 ms; the worst was 127 ms, at the power loss. No later window did.

Every load's rows were all counted, and 2,000 sampled rows of each appeared at one microsecond. A power loss dropped the unsynced writes of the
log, the registry and two of the node's twelve copies; the other ten lay on a disk that keeps them.

In run 1, 45 of the 360 windows of 5 s had a p99 over 15 ms, and the worst 57 ms. Most came late, when no load ran. A sample then showed a few
nodes at four times the others' CPU with a gigabyte less disk free, which points to large merges on two cores. The machines were 0.6 cores busy on average without a load, and 1.3 with it.

### Scaling

Servers had 8 cores, 4 shards, and 167,000 borrowers with 100 events each. Each request came with 7.5 events and 2 backfill rows. A latency
is the worst driver's, and efficiency is against 3 servers at the same load for each. Commit `387c4c2`; no answer was wrong.

| Servers | Drivers | Requests/s | Events/s | p50 ms | p99 ms | Misses | Requests per CPU-second | Efficiency | Busy cores a machine | Efficiency by those | Freshness p50, p99 ms | Checked |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| *Two minutes:* 3 | 2 | 50,100 | 375,750 | 2.2 | 6.0 | 0 | 10,251 | | 2.10 | | 35, 135 | 6,013 |
| 6 | 3 | 100,239 | 751,500 | 2.1 | 5.6 | 0 | 10,384 | 101% | 2.23 | 94% | 62, 114 | 12,031 |
| 12 | 6 | 200,463 | 1,503,000 | 2.7 | 14.9 | 0 | 6,328 | 62% | 3.83 | 55% | 55, 1,097 | 24,059 |
| 24 | 11 | 400,789 | 3,006,000 | 2.8 | 10.6 | 0 | 6,726 | 66% | 3.96 | 53% | 111, 1,003 | 48,101 |
| *Then one minute:* 3 | 2 | 99,998 | 750,000 | 2.5 | 14.8 | 0 | 10,472 | | 3.90 | | 55, 258 | 6,002 |
| 6 | 3 | 199,930 | 1,500,000 | 2.4 | 10.3 | 0 | 10,282 | 98% | 4.14 | 94% | 69, 1,036 | 11,999 |
| 24 | 11 | 799,818 | 5,989,000 | 20.7 | 143 | 0.03% | 8,498 | 81% | 5.34 | 73% | 174, 3,660 | 48,015 |

**400,000 requests/s and 3 M events/s are reached, with the machines half idle. The 80% is missed there, and on 12 servers.** Samples of the threads, in cores a node:

| At 16,700 requests/s a node | HTTP | Peers | Virtual threads | Kafka |
|---|---|---|---|---|
| 3 and 6 servers | 0.6-0.8 | 0.1-0.2 | 0.03 | 0.1-0.2 |
| 24 servers | 0.9-1.6 | 0.4-0.5 | 0.15 | 0.1-0.2 |

Our reading, which no run tested, is that writes get smaller. A driver sent a node 8,400 requests a second on 3 servers and 1,500 on 24, so a
linger of 1 ms gathered few. Each batch of events or of 2,000 loaded rows was split over 96 shards, not 12. That fits the next doubling,
which cost 58% more CPU on 24 servers and nearly 100% more on 3. It does not explain why a request cost more on 12 servers than on 24.

The 12 ran over an hour after the others, on newly started machines, with one broker and no 3 servers beside them to compare with. Their machines
were from 2.9 to 5.9 cores busy, against 3.4 to 4.8 among the 24, so one run cannot tell the cluster's size from its processors. Late in the warm-up, which the
table leaves out, 224 requests missed within 5 s, with refusals for overload. Their threads were not sampled, and their load was not doubled.

At 800,000 the misses were almost all refusals for overload. The slowest machine was 85% busy, the drivers 60-80%, and the backfill
got two thirds of its rate.

**The first run on 12 servers was void.** We gave four drivers 15 s to start and one took longer, so a quarter of the partitions were silent
and no score succeeded. Failing 150,000 requests a second cost those nodes 4.5 cores each, about twice what answering would have, and we do not know why.

Batch rows of 16 values and the `cold` shape were not repeated. [Reads from disk](cold-reads.md) has newer figures for that shape than the first round.

## The first round

Builds of about half the speed. The outage under "All the rest" is the one that the second round's power losses repeat.

### The machines

Each node, driver and Kafka broker had a virtual machine to itself: AMD EPYC, 4 GiB a core, JDK 25. Unless said, servers had 4
cores, drivers 8 and brokers 4. Every run used TLS, tokens, three synced copies and the decision log, and replayed a sample of its
answers against the oracle.

- **Traffic went through tunnels that use the machines' own cores.** Outside Furrow's process, a server spent 0.55 cores at 3
  servers and 1.2 at 24. Requests per CPU-second leave that out, and latencies do not. Build D's nodes of 4 cores touched their heaps at the start.
- A round trip took about 2 ms, and the client lingers for 1, so no median is much under 3 ms.
- The processors differ: in one run, equally loaded nodes used from 1.3 to 2.2 cores. The host took up to 0.4 more.
- **Each row is one run.** Later runs on a cluster also read the events of earlier ones.

### What broke

The first run, 160,000 requests/s on 24 cold servers, answered nothing for as long as it lasted. So did 24,000 on 12. Four things
fed each other.

| Fault | Evidence | Change |
|---|---|---|
| The client met a slow node with up to 128 new TLS connections a loop, and closed them again as calls timed out. | One node accepted 20,770 connections, nearly all in that 100 s run. | One handshake at a time for each loop and node, with a pause. Waiting scores share 8 connections. |
| A `stale` refusal cost far more than an answer. The node evaluated first and refused after, it passed the request to both other copies, and the client went on to every URL that it knew. | In a profile at under 1,500 requests/s a node, evaluating filled the threads for peers, which also carry replication and heartbeats. The registry took eight busy nodes for dead. | Refuse before evaluating. Forwarded scores run on workers. With 32 on their way, a node answers from its own copy, within the same limit on lag. After a second `stale` the client's retries are rationed. |
| Every node writes to every shard in each Kafka round, so writes grow with the square of the cluster. | By arithmetic: at 24 nodes, up to 6,400 writes a second from each. | A round lasts 0.5 ms a shard, from 15 to 100 ms. It costs freshness. |
| **The driver itself stalled** for 15-20 s while its heap grew, and so stopped the stream. These machines take 8 µs to touch a new page. | It happened again on warm, half-idle servers, with the driver's threads waiting in the kernel. | Drivers run with `-Xms5g -Xmx5g -XX:+AlwaysPreTouch`. |

The stall and the cold nodes were the trigger, and we found the stall last. With the first and third changes, clusters recovered
from it. The shares of the changes were not measured apart, and the first run also asked for more than 24 servers can do.

Two more changes came from reading the code. The most popular borrower has 7% of the requests, which would give its primary 2.6
times an equal share on 24 nodes; the client now passes a primary's excess to the other copies. And `--ramp` lets the benchmark's
requests rise from zero, because cold nodes cannot take the full rate at once.

The builds were **A**, `0520945`, before all this; **B**, `0215c17`, with the first and third changes; **C**, `e136070`, with all; and
**D**, `e58112a`, with the pacing that was later taken out. B, C and D were built a minute or two before those commits were rebased.

### Scaling

Each server had 4,000 requests/s, 30,000 events/s, 8,000 backfill rows/s, and 167,000 borrowers with 100 events each over 30 days.
Build C, one measured minute, no misses, no backlog and no wrong answer. With several drivers, a latency is the worst driver's.

| Servers | Requests/s | Events/s | p50 ms | p99 ms | Requests per CPU-second | Efficiency | Busy cores a machine | Efficiency by those | Freshness p50, p99 ms | Checked |
|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 12,033 | 90,000 | 2.9 | 8.7 | 2,613 | | 2.06 | | 69, 186 | 1,444 |
| 6 | 24,036 | 180,000 | 3.6 | 15.9 | 2,337 | 89% | 2.57 | 80% | 67, 406 | 2,885 |
| 12 | 48,057 | 360,000 | 4.0 | 32 | 2,366 | 91% | 2.79 | 74% | 99, 1,227 | 5,768 |
| 24 | 96,081 | 720,000 | 12.0 | 148 | 2,266 | 87% | 2.98 | 69% | 176, 519 | 11,531 |

**By Furrow's own CPU the 80% is met. By the whole machine's it is missed from 12 servers on, and p99 does not hold.** Against the
best run on 3 servers, 2,904 below, the efficiencies are 80, 81 and 78%. The busiest machines of 24 had little CPU left, counting what the
host took, which is the likely cause of the tail.

**400,000 requests/s was not reached.** The 24 servers gave out at about 143,000 requests/s and 1.08 M events/s. At the 2,600 a
CPU-second of that run, the goal needs 155 cores in the nodes alone, and these had 96 in all. Three servers took 8,000 requests/s
each without a miss, so by the most that a server can take, the efficiency at 24 is at best 74%.

The other runs, roughly in order. None had a wrong answer. A star marks a driver that stalled, in the warm-up unless the row says more.

| Servers | Build | Requests/s asked | p99 ms | Misses | Requests per CPU-second | |
|---|---|---|---|---|---|---|
| 24* | A | 160,000 | | all | | No ramp |
| 12* | A | 24,000 | | all | | No ramp |
| 24* | B | 48,000 | 59 | 0 | 1,183 | Stale for most of the warm-up |
| 3* | B | 12,000 | 19 | 0 | 2,904 | |
| 24* | C | 48,000 | 44 | 0 | 1,280 | |
| 12* | C | 24,000 | 12 | 0 | 1,360 | |
| 3* | B | 12,000 | 7.1 | 0 | 2,856 | |
| 24* | C | 96,000 | 2,044 | 1.9% | 2,171 | One driver stalled again, and had all the misses |
| 3 | D | 12,000 | 20 | 0 | 2,709 | |
| 6 | D | 24,000 | 19 | 0 | 2,256 | |
| 24 | D | 96,000 | | all | | Void: two drivers did not start, so half the partitions were silent |
| 24 | D | 96,000 | 193 | 4 | 2,093 | |
| 3 | D | 24,000 | 231 | 0 | 3,903 | Twice the load a server; 45 s |
| 24 | D | 144,000 | 1,003 | 0.9% | 2,590 | 45 s; the stream held 1.08 M events/s with no backlog |

Doubling the load on 24 servers added only 13% to their CPU. So most of it goes on waking up and on packets, not on rows.

#### What did not help

We guessed that those packets were replication frames, since a primary passes on each reader's write as it comes. Build D sent
them at most every 2 to 8 ms. It gained nothing: 2,256 against 2,337 on 6 servers, 2,093 against 2,266 on 24, and 831 against 793 on
24 small ones. [The patch](../experiments/send-pacing/README.md) is kept. Not tried: one Kafka write for each node in place of
each shard, and partitions that match shards, which would remove the all-to-all traffic.

### Full size

No run had all of it at once. The disks had 24 GB free, and there was under an hour. So there were two, each on 48 cores.

| | Wanted | All the borrowers | All the rest |
|---|---|---|---|
| Servers | 48 cores | 24 of 2 cores and 8 GiB | 12 of 4 cores and 16 GiB |
| Borrowers, with 2,000 features | 40 M | 40 M | 2 M scored; 40 M in the backfill |
| History | 30 days, 778 B events | 30 days, 400 M events: 10 a borrower | 30 days, 200 M events, and 70 M from earlier runs |
| Data on a node | | 18 GB | 4 GB, growing to 14 |
| Length | 30 minutes | 1 minute | 13 minutes |
| Backfill, power loss | 2 B rows, one | Neither | 2 B rows of one value, one |

#### All the borrowers

Importing 400 M events and 800 M rows of 20 values through one driver took 13 minutes. Nodes of 2 cores were a poor choice: the
tunnels took a quarter of each.

| Build | Requests/s, events/s | p50 ms | p99 ms | Misses | Requests per CPU-second | Wrong, of |
|---|---|---|---|---|---|---|
| C*, cold | 40,000, 300,000 | | | 84% | | 0, 1,475 |
| C | 20,000, 150,000 | 15 | 194 | 0 | 793 | 0, 2,403 |
| D | 20,000, 150,000 | 12 | 186 | 0 | 831 | 0, 1,203 |
| D | 40,000, 300,000 | 278 | 1,046 | 19%, rising | 1,110 | 0, 2,397 |

#### All the rest

Build D, 40,000 requests/s and 300,000 events/s. The backfill began 15 s into the measured time, as fast as the cluster took it,
into a view that no model read. One machine lost power at 3:40, and its node was started 45 s later. Only its write-ahead log was
on the disk that drops unsynced writes.

| | Result | Goal |
|---|---|---|
| The 2 B rows | 9 min 44 s, of which 36 s to publish. All were counted, and 2,000 sampled rows appeared at one microsecond. | Met |
| Events | 300,000 a second, no backlog; readable after 199 ms at the median and 998 ms at p99 | Rate met |
| Answers | 0 wrong of 31,204 checked | Met |
| Misses | 921,105 of 31.2 M, or 3.0%, nearly all in the outage below | **Missed** |
| Latency | p50 7.4 ms; p99 is the time-out, because of those misses | **Missed** |
| CPU | 1,564 requests per CPU-second, the backfill included | |

- The power loss itself cost one driver 269 misses in 10 s.
- **The node's return cost an outage, which led to [trials](stream-readers.md).** It copied some shards anew from its peers. At 7:00 it began reading
  Kafka again, with a cold client on a busy machine, and logged for 5 s that the brokers did not answer. The stream fell 15 s behind, and
  nearly every score was refused as stale for 25 s. The old reader should keep a partition until the new one is ready.
- While the backfill ran, p99 was mostly 100-500 ms in each 5 s, with the machines 70-85% busy. Batch threads yield to scoring,
  but receiving, logging, applying and flushing a load's rows do not, and nothing slows a loader for scoring's sake.
- In the three minutes after it there was no miss, but p99 was still 30-270 ms. The cause was not looked for.

#### Batch rows of 16 values

On 6 otherwise idle servers of 4 cores (build D), one loader put in 150 M rows, 30 for each of 5 M borrowers, at **1.79 M rows/s**,
including 4.4 s to publish. That was 130,000 rows per CPU-second and 74 bytes a row and copy, with none wrong of 2,000. At that rate
5 B rows take **46 minutes** on 24 cores, which meets the hour. This multiplies an 84 s run by 33, with no scoring beside it.

### Cold

Three nodes, each pinned to 4 cores of an 8-core machine, with all but 3.1 GiB of its memory filled by a file in memory. Each held
12.8 GiB: 2.5 M borrowers and 250 M events. Keys were uniform, and the build was C. Reads are all that the guest's disk
counted; the host may have cached them, so real disks could be slower.

| Requests/s | Data over memory | p50 ms | p99 ms | Misses | Requests per CPU-second | Disk reads a request | Wrong, of |
|---|---|---|---|---|---|---|---|
| 1,500 | 3.8 | 3.1 | 8.0 | 0 | 526 | 5.6 | 0, 898 |
| 6,000 | 4.1 | 3.8 | 13.9 | 0 | 1,174 | 6.5 | 0, 719 |
| 10,000 | 4.3 | 5.1 | 17.7 | 0 | 1,463 | 7.4 | 0, 799 |

The p99 of 15 ms is met at 6,000 requests/s. **The 5,000 requests per CPU-second is missed, by over three times.** Nearly every read is a page
fault of 4 KiB on a worker thread, after a first try on the event loop has given up. This was not profiled.

A first try on machines of one core was given up, as its import of 300 M events was not done after 13 minutes.
