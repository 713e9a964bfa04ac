# One governor for a node

A dozen guards each guessed at load, and the node could still collapse in two ways. Too many requests brought every answer a second late. Scores over several entities starved a topic's reader,
and once it was 5 s behind, refusing them freed no CPU, so none was answered. With 60 teams the old queue shed nothing for seven seconds, since it judged each team's line alone.

[Serving](../docs/internals/serving.md#sharing-a-node) describes what we have now. This file says how each rule came about. Every figure is of one run unless it says otherwise,
on a machine whose other cores were overloaded by other work. Its stalls of 30 to 200 ms hid small effects, but they also found most of the faults below.

## The design

| Part | Decides | Replaced |
|---|---|---|
| `Governor` | The loops' share of time, from the streams' backlog, and the background's allowances | `WritesFirst`, `CpuWait` |
| `Door`, `FairQueue`, `Overload` | What a loop does next, and what it refuses | A rule for each team's line |
| `DoorWindow` | How many requests are under way, from the queue times in replies | Nothing bounded them |
| `Background`, `Allowance`, `Leftovers` | When upkeep and bulk work may go on | `YieldingPool`, `Starvation`, the `relief` threads |
| `HedgeBudget`, the clients' `Throttle` | Every retry and race | Unlimited retries after a 429 |

All but `Background` are pure, and `GovernorTest` runs them in a simulated cluster with 60 teams.

## The first controller

Six nodes of one core scored four entities for one team. The table has answers a second, and their p99 in ms. From A to B several things changed at once.

| Load | 0.5.0 | A: two loops | B: one loop, a gentler controller |
|---|---|---|---|
| Plain callers, 13,000/s | 9,623; 992 | 10,387; 339 | 9,478; 122 |
| Plain callers, 26,000/s | 11,752; 945 | 10,321; 501 | 10,463; 105 |
| Java client, 26,000/s | not run | 12,099; 553, with no throttle | 16,028; 148 |
| A flood of events, and 8,000/s | None from the 11th second | None from the 15th | 4,280; 266, at 1.0 s of lag |

## What 60 teams and a noisy machine then showed

B looked nearly done. With 60 teams on `harrow` its answers' p99 was 998 ms again. A trace of each door, ten times a second, found most causes.

| Fault | Cause | Cure | By itself |
|---|---|---|---|
| The simulated p99 grew from 260 to 670 ms beside a busy reader | Admitted parts went by their teams' turns. Among 60 equal teams, one that is a few jobs ahead waits for all others. | They go oldest first, unless a team has had twice as much. | 24 to 256 ms |
| What was left of that | Doors earned their patience again. | A door that is held back remembers the overload. | 21 to 26 ms |
| Plain callers timed out in their own queues | With several teams every refusal was held for 50 to 400 ms, as a back-off, and took a connection. | Only a team with 1,500 refusals a second is held. | Not measured alone |
| Queues of 1,800 with nothing shed | A pause was charged to the team whose turn it fell into. No other then had half as much, so all counted as light. | Teams are compared with the usual waiting job's, and a job costs 5 ms at most. | Not measured alone |
| The window closed to 6 on a half-idle node | It counted the waits of resumed work, which are only stalls. | It counts only parts and forwards. | With the last two, 817 to 71 ms at 3 times, though on another shape |
| The Java client throttled nothing | Each of 60 clients had 50 free attempts a second for each node. | It has 4. | Not measured alone |
| Late answers at 92% load | A stall's backlog took ten times as long to work off, and never counted as overload. | A loop that is usually 85% busy sheds it. | 12.6% late became 2.3%, simulated |
| Refusals at a fifth of the capacity | A node that stalled every second kept renewing its memory of an overload. | 200 ms with time to spare end it. | 1,072 refusals became 0, simulated |
| **Another team got no turn at all** | Refusals always went first, and a pipelined flood came faster than it was refused. | One turn follows every 12 refusals. | 0 answers a second became all, simulated |

The last one made `BadNeighbourTest` time out on a crowded machine. The first time we blamed the crowd, since the test passed on cores of its own.

**The onset.** A burst of 1,000 must be answered whole, so a loop with 1,100 arrivals a second can't know of an overload for a second. In order, all of that second would be late.
While a queue grows, the newest therefore go first. We tried two variants. Taking any job that was not yet late, and else the oldest, answered old jobs in every lull. Taking the newest
in any standing queue starved some callers that wait for their answers, so it needs growth, and ends once the oldest has used three quarters of its time.

**What did not help.** Shedding after 10 ms of standing, in place of 20, made the simulated p99 worse. Putting the C2 compiler at nice 10 changed nothing that one pair of runs could show, at 31 ms against 32, though we did not confirm that the value took hold.

## Where overload stood then

The target is 90% of the capacity answered at a p99 of 25 ms. **The p99 is missed in every run.** No capacity was searched for: the figure in the table is a guess, and the nodes' compilers still took 17 to 27% of their CPU.
No answer was wrong. In the benchmark's runs no score was stale, and no write or health check failed, but the writes' p99 was 110 to 730 ms.

| 60 teams, three nodes | Guessed capacity | 1.5 times: answered/s; p99 ms | 3 times | Normal after, s |
|---|---|---|---|---|
| `harrow`, 300 borrowers, 2 cores each, plain callers; the last build | 7,000 | 10,497, which is all; 89 | 12,951; 227 | 0; 0 |
| `standard`, 1 core each, plain callers; before the last three cures | 4,500 | 4,575; 64 | 5,163; 32 | Not within 6; 0 |
| The same through the Java client | 4,500 | 4,806; 68 | 8,212; 32 | 0; 1 |
| The same behind `deploy/haproxy.cfg`, on the last build | 3,500 | not run | About 800; 116 to 886 by the second | 1, but for one bad second |

The proxy's run says little, since the proxy, the driver and the nodes shared a few crowded cores. It shows only that the set-up works, and that it refuses requests at ordinary load when the nodes stall.

The two collapses were tried on six nodes of one core, which were much slower than those of the first table.

| Trial | Result |
|---|---|
| A flood of 150,000 events/s | The reader fell behind even at 2,000 scores/s, with a sixth of them refused. At 8,000 it got 42% of its core and **no score was answered.** The governor gives a stream up at 10 s of lag, and refusals are never rested. |
| A flood of 75,000, and 8,000 scores/s, after 48 s of warm-up | The lag rose to 1.4 s and settled at 0.7. It answered 2,465/s at a p99 of 219 ms. We did not run 0.5.0 at this rate. |
| 13,000 scores/s, after 38 s of warm-up | It answered 3,442/s at a p99 of 580 ms, and 41% of the misses were time-outs. |

**What limits it.** A loop has one thread's weight. On a core that it shares with the compilers and a reader it gets 20 to 35%, in turns of some milliseconds, and at 33 µs each the refusals alone can use that up.
The callers then run out of connections, and their requests age where no node can see them.

## The governor that never governed

All that follows ran on eight cores of a Xeon at 2.1 GHz that nothing else was to use, with a disk that other work shared. Each figure is of one run unless it says otherwise.
A throwaway trace recorded each request's wait for its first turn and the rest of its time, each gap between a loop's slices, each slow read, the pauses and the loops' share.

We had blamed the collapse on refusals, and on giving a stream up too soon. The trace showed that **the loops' share never fell below 74%.** The process's governor was a static field above the constants that
it is made from, so its memory lasted 0 ns, and each review began again from the whole. The rule that puts writes first never held either. Every test made a governor of its own, after the constants were set.

Six nodes of one core took 166,000 events/s, and then 8,000 scores/s over four entities. The broker and the driver shared two cores. A reader needs about 42% of its core.

| Build | Answered at 2,000/s | At 8,000/s, after 25 s | Lag |
|---|---|---|---|
| As it was | 1,754 | 0 | Over 5 s |
| The compiler at nice 7 from the warm-up's end, alone | 1,377 | 0 | Over 5 s |
| The governor remembers, and `Backlog` measures from fetch to fetch | 978 | 0 | Over 5 s, from the leader's node alone |
| Also the compiler at nice 10, once the loops have under two fifths | 1,807 | 1,695 | 1.6 s |
| Also a reader that needs 34%, and [loops that sleep as they rest](../experiments/governor/sleeping-loops.patch) | 1,825 | 4,218 | 0.9 s, and 2.0 at most |
| **What we kept:** the same without the sleep, on a quieter machine | 2,052, which is all | 6,139 | 0.8 s, and 1.2 at most |

- At 2,000/s on the slower runs, the flood's first three seconds cost a tenth of ten seconds' scores, while the reader makes up what it lost.
- A reader hears of its topic's end only with each fetch, so its backlog seemed to shrink in between. In simulation, with fetches of 0.8 s, it was still 2.1 s behind after nine seconds, and is now under one.
- With the loops at their least, the compiler still took 27 to 30% of the leader's core, and the reader 28%. A nice value can't be taken back without privileges, so that is the last resort.
- **Once it governed, it cut too readily.** On three machines of eight cores, after one lost its power, the others refused 97% of scores for 25 s beside three idle cores. Their readers were behind, but waited for fetches.
  A node counted as short of CPU if its loops queued an eighth as long as they ran, which they do on a half-idle machine. A reader now counts only if it queues for a fifth of its own time, and applying only if the loops queue longer than they run.
- [A nice compiler from the start](../experiments/governor/nice-compilers.patch) lost. Cold nodes with full cores were still compiling after 70 s, and answered 3,900 of 4,300 scores a second.

## Where an answer waits

Three nodes of one core, plain callers with TLS. The table has the p99 in ms, in a steady overload.

| Wait | `standard` | `harrow` | Cause | Cure |
|---|---|---|---|---|
| For the first turn | 17 to 19 | 17 to 20 | Each time that shedding cleared the queue, it could stand for 20 ms again. | A loop that can't catch up has no such grace: 6, on `harrow`. |
| After it | 2 | 30 to 70 | A third to a half of the reads took over 4 ms, on the shared disk and behind the loop's gaps. | None |
| In the socket, and in the caller | About 5 | | The loop waits for its core, and collections take 15 to 35 ms on one core. | None |
| In a process's first overload | 100 to 250, for a second | The same | Refusing is cold code, and the compilers take a third of the core. | Each team's refusal is written once; not measured alone. |

**The kernel's knobs did little.** We set them on running nodes, for 9 s each at 15,000 requests/s, before the first cure.

| Setting | Answered/s | p99 ms |
|---|---|---|
| None; two phases, the second with the compiler at nice 10 | 7,936; 7,404 | 26.5; 25.0 |
| The compiler at nice 10, as a key turned busy | 5,247 | 35.4 |
| Also slices of 0.5 ms for the loop | 7,093 | 23.5 |
| All other threads 5 nicer than the loop | 7,111 | 27.9 |
| Also slices of 1 ms for the loop | 7,618 | 22.6 |
| Slices of 0.5 ms for all other threads | 6,147 | 27.6 |

This kernel ticks every 4 ms, and a thread that does not call it keeps its core until then, whatever its slice. In a C program, a loop at 40% beside six busy threads had a p99 of 6.8 ms with them at nice 10,
5.5 with a short slice too, 4.1 at nice 19, and 1.6 under `SCHED_IDLE`, as if alone. We did not take `SCHED_IDLE`: leaving it needs privileges, and on a crowded machine such a thread holds its locks for seconds.

**Where that leaves `harrow`.** Three nodes of one core had 500 borrowers and a guessed capacity of 5,000, and their compilers still took 17 to 23% of the CPU. They had all eight cores for most of the warm-up.

| Build | 1.5 times: answered/s; p99 ms | 3 times |
|---|---|---|
| With the grace | 5,816; 80 | 8,457; 84 |
| Without it | 6,930; 40 | 4,734; 200, while builds ran on the same cores and the loops got a third of theirs |

The answers are enough, but **the p99 of 25 ms is missed.** A refusal costs about 60 µs here, so at three times a loop with a third of a core has time for little else.

**`standard`, three times in one run.** The same nodes had 20,000 borrowers and a guessed capacity of 6,000. Other work on the machine changed the speed of these cores by half or more from one phase to the next.

| Plain callers | Answered/s | Their p99, ms | Afterwards |
|---|---|---|---|
| 1.5 times | 5,951; 5,365; 4,370 | 26; 29; 37 | 1, 4,344 and 300 misses |
| 3 times | 4,247; 5,802; 10,280 | 923; 197; 18 | 185, 81 and 2 misses |
| 3 times, behind `deploy/haproxy.cfg` with a queue of 10 ms, in another run | 8,439; 10,471; 7,595 | 58; 45; 51 | 25, 49 and 3 misses |
| The same with 60 ms, in a third | 7,758; 8,672; 7,193 | 109; 100; 111 | 0, 3 and 0 misses |

A steady second now has a p99 of 12 to 19 ms, where it had 21 to 28. The rest is from onsets, and from seconds in which the loops could do little but refuse.
The proxy prevents those, but with its queue of 10 ms it also refused 102 of 14,000 requests in the calm before, when nodes stalled. With 60 ms it refused none then, so we kept that.

## What neighbours cost

| Neighbour | What the trace showed | Cure |
|---|---|---|
| Wide reads | Each took 3 to 4 ms of the loop to parse, and as much of a `read` thread to prove long. | They start on the `slow` threads. Inside nodes of two cores the others' p99 is then 5 to 9 ms, and was 34 to 58 on one core. |
| A portfolio | Its parsed keys stayed alive throughout, and collections took 60 to 80 ms on one core. | They are let go. Collections take 18 to 42 ms on two cores. |
| Training over a million distinct texts | A live fold held half a million strings, and collections took up to 240 ms. | `TextCounts` packs them. |
| A slow model | The loop stood for 290 ms as the model's process started, and the p99 was 5 to 8 ms afterwards. | [See below](#a-slow-model). |
| A key that turns busy | The compiler took 75% of a core for 3 s, and the others' p99 was 43 ms, as in the calm before. | None |

Those are times inside the nodes. The callers saw 46 to 126 ms beside the first three, and 810 beside the slow model, with a driver on two cores that also read the neighbour's answers. That was before `TextCounts`. **The 15 ms are not shown.**

**What still stands beside the governor.** [A patch](../experiments/governor/loaders.patch) has the governor pace loaders in place of `Pace`. In simulation a load takes what scores leave, and keeps its floor.
It is not in, since `Pace`'s limit of 75% was found on separate machines, and we could not time the two side by side.
`Cores` and the `excess` threads bound how many of a team's reads compute at once, while any number wait for a page. An allowance is paid afterwards, so it can't do that.
The disk's races earn one for a hundred waits and two for each win, where forwards earn one in ten. One budget would let a slow disk spend what a dead node's retries need.

## Background work

Nice values have three faults. They govern no disk. They hold for each thread, so many threads add up. And they can't be taken back, so starved upkeep needed `relief` threads.
We took the idea of elastic work from CockroachDB: threads pay for slices of 0.5 ms out of an allowance that follows the requests' delay. An allowance limits any number of threads.

- Growing the allowance until requests were late gave a simulated p99 of 45 ms, in a model whose worker was too greedy. With equal turns, and a loop that is 85% busy counting as late, it is 2 ms at a fifth of the capacity and 8 at three fifths.
- An allowance starts at its floor and never exceeds twice what is used. Otherwise each job's first 200 ms would be unpaced. For bulk work's CPU that was wrong: a lone score that folds for 20 ms would have taken 160 on an idle node. Its nice value covers the start, so it is limited only once it has hindered requests.
- At first everything on a bulk thread paid. That would have held a model in its own process, or scores from disk, to a sixteenth of the cores. Work that a door let in now pays only once it has folded for long.
- A slice ends with a yield, and Linux charges a whole turn for that. Beside two busy threads, one that yielded every 0.5 ms got 8% of the core, where its share was 33%. So work that is due never yields, and other work runs for a quarter of the time that it gave away before it yields again. The same trial then gave it 20%.
- We kept nice 10 for bulk threads, and so the `excess` pool. Parsers and the JSON writer never call `pace`, and at full priority six such threads would crowd a loop out.
- We deleted `Cores`, and put it back when `WorkersTest` failed. One team's reads that a door let in pay nothing, so only `Cores` keeps them from [holding up heartbeats](bugs/381-flood-holds-up-heartbeats.md).
- We did not merge the small pools into one. Their threads end when idle, and their names are how a node's CPU is accounted for.

One run of `neighbours` had one node of one core, at 800 requests a second. The other teams' p99 was 930 ms beside a slow model, 349 beside wide reads, 89 beside a portfolio, 50 beside training and 70 beside history, against a target of 15.
The first two were stalls of the first seconds, in which the driver's one core may have had a part. We have no run without pacing to compare, so **pacing's gain is shown only in simulation.**

## Nodes that stopped taking connections

One run of `overload-java` with nodes of 3 GiB, on crowded cores, never ended, and its logs were lost. We could not repeat it, but found a likely cause in the benchmark.

- A node with that heap took 8,000 TLS connections, at 3 KB of heap and 30 KB outside it for each, and closed the oldest beyond its limit. After 40 s of 27,000 requests a second on crowded cores, all three nodes answered `/ready` within 20 ms.
- `CacheLimit` lowers a node's cgroup limit to just under its use, and lifts it at once. If its thread loses its core in between, a node that grows is killed, and nothing restarts it. A process of 50 MB was killed that way. With the cgroup's killer switched off it waited instead, so the benchmark now switches it off.

## Overload and neighbours on a machine of their own

```sh
furrow bench --borrowers 20000 --tls --connections 3000 --node-cores 2 --node-memory 6 --capacity 14000 --warmup 45s --ramp 25s \
  --overload 1.5,3 --neighbour slow-model,wide-reads,portfolio,training --trouble-at 6s --trouble-for 12s --duration 112s
```

The nodes and the driver had six cores each, and two other benchmarks had the machine's other cores. The builds ran by turns. Two of the three runs of `482d666e` did not end within 230 s, and left no figures.
Cells are the p99 of the answers during each trouble, in ms. The capacity was given, and is too low, since more than that was answered. No answer was stale or wrong.

| Trouble | `482d666e` | `d7db594a` | Answered a second, or missed, at `d7db594a` |
|---|---|---|---|
| 21,000 requests/s | 46 | 73; 75; 50 | 15,500; 17,900; 17,300 |
| 42,000 | 28 | 120; 172; 169 | 15,200; 22,600; 22,700 |
| A slow model | 305 | 139; 189; 241 | 3.2%; 2.3%; 8.3% |
| Wide reads | 51 | 23; 20; 22 | 0; 0; 0.05% |
| A portfolio | 49 | 25; 28; 17 | 0; 0.29%; 0 |
| Training | 31 | 28; 24; 33 | 0 |

Wide reads and portfolios cost the others half as much as before, and every row still misses its target. Under overload the newer build was slower than the older one's only run.
It still cut the loops' time for any stream that lagged, which `a95cf1a1` ended; whether that was the cause is not known.

## A slow model

```sh
furrow bench --borrowers 20000 --tls --node-memory 6 --node-cores 2 --connections 1000 --capacity 12000 --warmup 35s --ramp 20s \
  --neighbour slow-model --trouble-at 6s --trouble-for 14s --duration 22s
```

These had eight cores, two of them for the driver and the broker, and a busy machine's disk. There were two causes.

**The first two seconds were the driver's.** Their p99 was 260 to 950 ms in every run. A trace in the nodes showed that for half a second only a tenth of the requests arrived, and that the loops were idle.
The neighbour's 150 TLS handshakes held up the driver's other callers. The neighbour now connects beforehand, which spares the nodes those handshakes too. That is no gain of the product's, so later figures don't compare with the table above.

**The model's process was outside the governor.** It took four fifths of a core on each node, and at nice 0, since a model keeps the process of its trial. The loops then waited as long as they ran.

| Design | The others' p99, ms | The model's answers |
|---|---|---|
| As it was, with the mended driver | 119, against 39 in the calm before | 2,110 |
| Only a priority, set on running nodes for 8 s at a time, twice each: nice 0; nice 10; nice 19; `SCHED_IDLE` | The median second had 24 and 34; 29 and 28; 17 and 18; 11 and 16 | Not counted apart |
| **Its slow rows are paid from bulk work's allowance, at nice 10** | 32, against 30 before | 1,521 |

Each row is one run. We did not take `SCHED_IDLE`, for which a busy machine may find no time at all, so that a row would pass its time limit.
The timed build made the process nice as it loaded. What we kept does so at the first slow rows, so that a cheap model in its own process is not put behind other work.

## What an overload's p99 is made of

```sh
furrow bench --borrowers 20000 --tls --node-memory 6 --node-cores 1 --connections 3000 --capacity 6000 --warmup 50s --ramp 30s \
  --overload 1.5,3 --trouble-at 5s --trouble-for 10s --duration 34s
```

One run with a trace of each door had eight cores, five of them for the driver and the broker. The capacity was given, and is too low. No answer was wrong or stale.

| Requests/s | Answered a second | Their p99, ms | Of each second |
|---|---|---|---|
| 9,000 | 7,430 | 51 | 14 to 126, and then 285 and 872, as all streams lagged by a second for a cause that we did not find |
| 18,000 | 8,326 | 21 | 68 in the first, and then 15 to 25 |

So the heavier overload met the 25 ms and the lighter did not. A door that sheds all the time keeps its queue at 6 ms. At 9,000/s the nodes could just keep up for seconds on end, and their doors then took a stall of 50 to 76 ms for a pause and answered its backlog late.
That is the rule by which a pause of 50 ms loses no request. The first half second of an overload is late too, since it can't be told from a burst. A run with two loops on each one core, by mistake, had 198 and 447 ms.

**Sixty Java clients miss requests where plain callers don't.** On a machine of its own they missed 0.5 to 1.1% at 40,000 requests/s on nodes of 8 cores, and 1.1% at 12,000 on nodes of 2. The cause was not found.
Their driver used 6.7 of its 8 cores and ran 8 to 17 ms late, which is past the time at which a client hedges. So the next run should give the clients more cores, and count their hedges and the codes of their misses.

## Where each target stands

The figures are p99s in ms, from this file and the ones that each row links. They come from different builds and machines, and few are of three runs. [The figures](../docs/figures.md#under-trouble) have the release's own.

| Trouble, and its target | Designs that were built, with what each gave | What limits it |
|---|---|---|
| Calm, with the nightly job: 5, and 15 in every 10 s | [Paced direct writes](disk-stalls.md#pacing-the-nodes): 136 and 26, against 6, 85 and 17 without. [Allowances](#background-work): shown only in simulation. | Collections of 4 to 24 ms, and the kernel's write-back of other files. Ten minutes were not run for this table. |
| [A slow or killed node](slow-nodes.md): 15 | Moving only its partitions: the lag still touched 5 s. One verdict that moves all at once: up to 1,000. Requests first, and streams if need be: 4.4 to 7.5. | It held through the Java client at 3,000 requests/s, and not in the later run below. |
| [A frozen or cut-off node](slow-nodes.md#a-nodes-return): 15 | The verdict: 7 to 38, and 155 to 172. No deposing at the return: no election, and the same stall. A gentler log: 220. | The benchmark's tiny page cache on one shared disk. Without its trimming, 15 and 16. |
| 1.5 times the capacity, and 3 times through our clients: 25 | One loop and a gentler controller: 122, against 339 with two. No grace for a loop that can't catch up: 40, against 80. The kernel's knobs: 23 to 35, against 26. Since then 50 to 75 at 1.5 times, and 32 through the Java client at 3. | Stalls of a node that can just keep up are answered late, so that a pause loses nothing. The onset, and collections of 12 to 29 ms. |
| Plain callers at 3 times: half of the capacity | The doors alone: more than the capacity, at 21 to 172, and normal after 0 to 1 s. Behind the proxy: as much, at 45 to 111. | It holds, with a capacity that was given and not searched for. |
| [A drain or a split](smooth-moves.md): no miss, and 15 | Paced copies: 27% missed. Lent stores and summaries too: no miss, with 69 for a drain and 11 to 15 for a split. | The drain had nodes of one core, which compile again as their work changes hands. |
| A neighbour: 15 | Wide reads start on the `slow` threads, and a portfolio's keys are let go: 17 to 28, against about 50. A slow model by priority alone: 11 to 34 in the median second. Paced too: 32, against 119. | The neighbour's first requests have compiled code thrown away, and its garbage lengthens collections. |
| [Another program writes to the disk](disk-stalls.md#another-program-writes): 15 | In a small program, reads that never wait for a place: 235 to 261. Real-time reads: 125 to 198. Without either, 257 to 280. | The device's own queue of writes, which all three copies share. |
| [All nodes restart](restart.md): 15 s | Packed spills: 46 s, against 51. The compilers first: 26 to 30 s, against 29 to 32. The start cache too: 21 to 23 s. | A node needs about 25 CPU-seconds before its first score, and has two cores. |
| Saturated cores: no churn | [A successor must be late nowhere](slow-nodes.md#primaries-that-went-round): 11 moves in 80 s, against 15. It must also have room: 7 hand-overs against 16, in simulation. | Raft's time-outs of 400 to 750 ms still change the leader. Splits and catching up get little of a full core. |

Most of those runs had under 60% of the capacity. Two later sets had 1,000 borrowers, 32 days and more load, on a machine of their own, and **were worse.** In the first, three clusters shared one disk.
In the second, the capacity was found to be 11,642, and the host withheld 8 to 22% of the CPU, so we can't say how much of it is the product's. Cells are the worst p99 in 10 s, in which a miss counts as 1,000 ms.

| Trouble | `fcdf4997f`, 4,800/s | `5d1082e8b`, 6,985/s |
|---|---|---|
| 25% of the CPU; 6%; a slow disk | | Plain callers 1,000; 74; 19. The Java client 1,002; 255; 19. Up to 2.1% were missed. |
| Frozen; cut off; killed | | Plain callers 32; 32; 29. The Java client 1,000; 1,000; 95. Up to 0.69% were missed. |
| A drain | 22, with no miss | 1,061, and 1.9% were missed |
| A slow model | 121, with the driver's handshakes | 48 and 91 |
| Another program writes to the disk | 94 | |
| All nodes restart | No answer within 60 s | 90% after 66 s |

`Cores`, the `excess` threads, `Pace` and the disk races' budget stay. Each [decides something](#what-neighbours-cost) that the governor does not.
