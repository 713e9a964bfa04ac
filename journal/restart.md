# Restarting every node under load

## The problem

When all nodes restarted under traffic that had taken 55 to 85% of their one core each, nothing was answered for 41 to 68 s. The aim was 90% answered
within 15 s of the processes' start, with callers that retry at once, and a recovery even with a quarter of the CPU withheld. **Both are missed.**

```sh
bench="furrow bench --borrowers 30000 --warmup 12s --ramp 10s --restart-all --trouble-at 3s"
$bench --node-cores 1 --node-memory 4 --rate 4200 --duration 70s --connections 500     # about 70% of a warm core
$bench --nodes 1 --node-cores 4 --node-memory 16 --tls --rate 15000 --duration 50s     # about 80%
```

Each ran on a virtual machine of 8 AMD EPYC cores, whose speed varied by a third from one minute to another. A figure is one run.

## Where a core goes

| Seconds from the start | What the node waits for |
|---|---|
| 0-5 | Loading classes and wiring |
| 5-13 | The registry: replaying its log, the recovery gate, and an election. A cold leader often steps down once, which costs 4 s. |
| 13-20 | Replaying the write-ahead log, and compiling 60 models' plans |
| 20-26 | Kafka's client, whose first call often times out while its classes load |
| 26-45 | Catching up, at about twice the stream's rate |
| Throughout | The compilers, which need about 23 CPU-seconds before the node can take the load |

Linux shares a core equally among some nine busy threads, so each step of this chain had a tenth of it. Refusals took 40% of the core before
the registry was up, and later 20%. The warm-up took 18%. The compilers' work alone is more than 15 s on one core, so no order of threads can meet the aim there.

## What we tried, on one core

| | Seconds to the first answers | To 90% |
|---|---|---|
| Before, at 5,000 requests/s | Over 59 | Over 59 |
| Scoring's threads at nice 10, at 5,000 | 36; over 70 on a slower machine | 53; over 86 |
| At nice 5 | 40, 48 | Over 66 |
| **The warm-up yields, and repeated 503s are held** | 42, 43, 63 | 52, and twice over 66 |
| The same through the Java client | 43, 43 | 60, and once over 66 |
| Held 503s and the ahead-of-time cache; one run through the Java client | 23, 24, 26 | 30, 31, and once over 51 |
| The same with a quarter of each core withheld | 49 | Not in 106 |
| A quarter withheld and no cache | 103; through the Java client, 89 | Not in 146. The Java client got 35%. |

**Lasting priorities lose.** A thread that has lowered its priority can't raise it again without privileges. At nice 5 or 10 a cold node that was
*not* restarting answered nothing for 40 s, because the compiler took the core. Scoring would also wait behind each flush. And they are not needed
to keep a warm node's stream fresh: see [overload](overload.md#bursts).

**Held refusals** cost nothing until a loop queues for its core, which it reads from `/proc/thread-self/schedstat`. They cut the loops' share before the
registry is up from 40% to about 13%. Later a cold refusal costs half a millisecond, and the loops still take 10 to 25%.

We also designed a rest for the loops in proportion to their wait for a core, while the compilers are busy. By our sums it gains a fifth, and it could
keep a large node overloaded for as long as it compiles. It was not built.

A thread that yields must not hold what others wait for. The shards' protocol lets a caller take its turn, but writes only hand theirs over, so no such thread does.

With a quarter withheld the stream does catch up, but the load is then all that a warm node could take. Callers with a fixed pool then queue up to their time-out, and
nearly every answer is late.

## The ahead-of-time cache

| One node of four cores | Seconds to 90% |
|---|---|
| No cache | 17 |
| A cache made with the vector module | 17 |
| A cache made without it, and the module loaded afterwards | 21 |

Later runs without a cache, at 14,000 requests/s, took 18, 22 and 28 s, so differences of a few seconds mean nothing. In those and in the first row, the
driver's own retries made it up to 1.2 s late.

- A JVM that starts with an incubating module, as the Vector API is, can't use a cache's linked classes, and then we saw no gain. Nodes of one core do without the module.
- `jdk.internal.module.Modules.loadModule` gets both, but a cache can't hold the vector kernels. Our guess is that the recorded profiles, being of the scalar path, are compiled in vain.
- Before 25.0.4 the JVM [does not notice a changed jar](https://github.com/openjdk/jdk/pull/29728), and would run the old code. The experiment names the file for its jars.
- It does not notice a damaged file either, unless given `-XX:+VerifySharedSpaces`.

So it seemed to help only nodes of one core. It takes over two minutes to make, and must be made again for each JDK build. It was left out then, and [taken in later](#the-start-cache).

## Mistakes in measuring

- Callers that reconnected all stayed with the node that came up first. They now move on from it after a 429.
- A node took its own slow answers for a sick copy's, and forwarded its scores to itself through the read threads. That doubled a cold node's cost until it was fixed, and the rows
  for "before" and for nice 10 and 5 may include it.

## With full tails

The runs above had no tails. These have about 0.6 GB and 14 M rows on each of three nodes of 2 cores, at 3,000 requests/s:

```sh
furrow bench --shape harrow --borrowers 300 --days 2 --bystanders 150000 --node-memory 6 --quick-set-up --node-cores 2 \
  --rate 3000 --warmup 35s --ramp 30s --restart-all --trouble-at 5s --duration 60s
```

Each row is one run, with a profiler attached. To save disk, the set-up's log was cut to its last 200 MB, so the later runs read less of it at the start. Other changes of the same day are in them too.

| | Seconds to 90% | Reading spills, CPU-s a node |
|---|---|---|
| Before | 51 | 6.9 |
| Rows are copied as they are packed, by one thread for each core | 46 | 3.3 |
| A backlog needs no judging | 39 | 2.8 |

**The aim of 15 s is missed, and the tails were never most of it.** An earlier profile gave them three quarters, but it was of the shards' threads alone. The cores are full from the fifth second on, with these CPU-seconds for each node up to the 40th:

| Compilers | Refusals and cold scores | Replaying the log | Loading models | Opening stores | The main thread | Kafka | Warming the vector kernels | The rest |
|---|---|---|---|---|---|---|---|---|
| 23 | 10 | 6 | 4.5 | 3.6 | 3 | 2 | 2.5 | 16 |

Two cores have 30 in 15 s. The log's replay takes about five times what the same rows cost a warm node, since the compilers get under a fifth of a core just then.
A quarter of loading models was finding each attribute's name again and again, which is now done once.

### Why spills are still read row by row

| Option | Verdict |
|---|---|
| Map an image of the tail | Not built. Chunks are filled in place, so an image can't be appended to. One for each quarter of growth would write five times the spills' bytes, and leave a fifth of the rows to insert. Each score would then take a dozen page faults, until all was read anyway. |
| Spill sorted runs, and serve from them at once | Not built. A score would read up to 360 files, and such a spill [cost three times as much](tails.md#the-spill). |
| Spill the addresses of the writes | Not built. By estimate it takes 30 ns a row, but ties a stored format to the layout of memory. |
| **Keep the format, and copy the packed bytes** | Kept. In three pairs on busy cores a row went from 357, 374 and 380 ns to 284, 274 and 323. On cores of its own it took 390, and later 210-250. Old spills gain as much. |

So the time still grows with the tails. At 230 ns eight cores take 1.6 GB a second, which is about what a disk gives, and no format that needs the rows in memory can beat the disk.

### Traffic waits for the warm-up

The warm-up began as soon as the models were loaded. If the stores took longer to open, it found no rows and ended at once, so `/ready` was true of a cold node. It now waits for the copies.
A node also reports that it is cold, and the others and the Java client ask it last. No run has measured what that gains. It holds only for a minority, or after a full stop the first warm node would get everything.

## A timeline, and what was taken out

The same set-up, with its whole log of 0.8 GB a node. The machine was shared, with a load of 60 to 100 on 32 virtual cores, and **the same work took up to twice as long from one run to the next.**
One core proved too little for the driver and the broker, so the three nodes and those two shared seven cores, at 1,500 requests/s. Each figure is one run unless it says otherwise.
We sampled each thread's CPU time every second.

| Seconds | A node under load, before the compilers went first | CPU-seconds until 44 s |
|---|---|---|
| 0-7 | The JVM starts, and the main thread wires the node | 4 |
| 7-10 | It reads the write-ahead log | 1 |
| 8-16 | The registry reads its snapshot and log, passes its gate, and elects | 3 |
| 16-30 | The stores open, two at a time | 5 |
| 18-36 | They replay the log | 4 |
| 30-42 | Models load, each once the store with its file is readable | 4 |
| 26-50 | One node reads the backlog from Kafka | 4 |
| Throughout | The compilers | 20 |
| From 7 | Refusals, and the benchmark's polls for freshness, which pile up and are answered | 9 |
| From 24 | Rehearsing the vector kernels, which the compiler does not get to | 2 to 4 |

The cores are full throughout, so only less work helps, or cheaper work. With twenty busy threads each compiler gets a sixth of a core, and its queue never empties.
Opening and replaying then cost 10 to 14 CPU-seconds, against 4 to 5 for opening without traffic.

| Change | What it gained |
|---|---|
| The log is read while the registry elects, in pieces of 1 MiB past the page cache | Under load the direct reads ended after 12 s, and reads through the page cache after 18. Without traffic, a node could score after 17.6 s, against 21 and 24, with the next three changes too. |
| An ONNX message's fields are found in one pass | Loading 76 models took 3.0 CPU-seconds, against 3.8 and 4.1. |
| Models' files are read on a thread that does not yield | They had shared the nice threads for heavy work. Under load, 44 s after the start, two nodes had got through half of their models or less. Afterwards all had loaded after about 45 s. |
| [Primaries stay put](slow-nodes.md#primaries-that-went-round) | There were 8 to 12 rounds of new epochs while the stores opened, and once one node got all 12 shards. Now there are 1 to 4, with even shares. |
| A backlog is replayed on as many threads as there are cores, and the kernels' rehearsal yields | The rehearsal fell from 2-4 CPU-seconds to 1.2. The rest was within the noise: 45 s to 90%, against over 48. |
| Only the quick compiler, as a bound on what holding the other back could gain | Nothing: 17.1 s against 17.6 without traffic. It saved 8 CPU-seconds on a core that was idle. Not kept. |

### Compilers first

As root, we gave the quick compiler nice -10 and the optimizing one -5. With the cache, 90% were then answered after 30 s, against 50, and opening and replaying took 7 CPU-seconds, against 12 to 14.

A node has no right to raise a priority, and [lasting ones lose](#what-we-tried-on-one-core). So `CompilersFirst` makes every other thread nicer by 9, and the optimizing compiler by 4. When the warm-up ends, the compilers become as nice as the rest.
The price is a process that stays at nice 9, which matters only beside busy programs in its own cgroup.

| One run each, without the cache | Seconds to 90% | Opening and replaying, CPU-s | Loading models | Compilers |
|---|---|---|---|---|
| Compilers first | 32 | 5.2 | 2.6 | 31 |
| The same build with it off, straight afterwards | 43 | 14.7 | 5.5 | 17 |

An earlier run with it took 48 s, but a whole test suite began on the same cores during that.

On a machine of its own, at 3,000 requests/s, `482d666e4` answered 90% after 30 s, and `e1a180606` after 32 and 28. That build has the first four changes of the table, so **they gain nothing there that two runs can show.**

Later runs had a machine of their own, three nodes of 2 cores and 3,000 requests/s, by turns. A dash is a run that ended, 45 s after the kill, before it got there.

| Build | Seconds to 90% | Until normal |
|---|---|---|
| `482d666e` | 29; -; 32 | -; -; 37 |
| `d7db594a`, with the compilers first | 30; 27; 26 | 35; 28; 31 |
| The same with the start cache | 23; 21; 22 | -; 37; 33 |

So the compilers' priority and the other changes together gain about 3 s, and the cache 5 more. **We left `CompilersFirst` off by default:** the target of 15 s is missed either way,
and a node that shares its cores would lose to its neighbours for as long as it runs. The cache was not timed there without it.

### The start cache

Without traffic, a node with the cache could score after 16.3 s and 29 CPU-seconds, against 20.9 s and 35. It was listening after 4.1 s, against 7.4. Under load the registry had a leader after about 9 s, against 14.
That run still took 50 s to 90%, since the compilers were starved as before.

- A record that was made with the vector module loaded late can't be turned into a cache, so the nodes that record do without vectors.
- By default the cache also holds adapters in machine code. The JVM warned that two of their names collided, so `StartCache` leaves them out.
- A node could make its own cache from a list of its classes. We did not build that: it would have no profiles, and would put code into the data folder.

### What is left

- **The time still grows with the tails.** Serving from the spills would mean 360 files for a score. A cheaper step is to load a node's own primaries first, and let its other copies confirm writes from their logs alone.
  That cuts the wait to a third, but needs a new state in the replication protocol, and was not built. Here the spills are a fourteenth of the CPU. On a full node they are most of it.
- Two cores can't reach 15 s. A node needs about 25 CPU-seconds before its first score, even with the cache and no traffic, and then has a backlog to read.
- Refusals are held for up to 400 ms, and still take a tenth of a starting node.

## A node that returns

On separate machines at the full rate, a node that had been away for 30 s copied all 12 of its stores, since no peer's log reached back. The log kept 1 GiB, which is half a minute there.

| Option | Verdict |
|---|---|
| A larger allowance | Every start would read all of it, and every disk hold it. |
| Every copy keeps its log while a node is down | Only the primary knows when the member has caught up, which may be minutes after its return. |
| **The primary keeps its log while a member is far behind, for up to ten minutes** | Chosen, as `UnfetchedLog`. Stores are still saved at the usual size, so a restart replays no more. It was tested, but not timed at that rate. |
