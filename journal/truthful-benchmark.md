# A benchmark that tells the truth, and its baseline

**Problem.** The next redesigns, of overload and of the main job's CPU, are judged by `furrow bench`, and it misled in both directions.

| It | So |
|---|---|
| Had one team call all 60 models | Overload was shed after 1 s. With 60 teams, each with a line of its own, it takes 7. |
| Spread live events over 40 M borrowers, each with an empty tail and nothing on disk | A fivefold rise in the cost of applying went unseen, and no late event was looked up. |
| Divided a slice's whole daily upkeep by its borrowers | The 36 stores' fixed 4 s a day cost 15 µs a request with 3,000 borrowers and 77 with 600. At full size it is nothing. |
| Charged flushes both in the history and in a day of live events | About 10 µs too much |
| Measured in a node's second minute | The compilers took 15 to 45 µs more than they do later. |
| Kept the broker's files on the nodes' disk | Its longest stalls were [the broker's pages being written back](disk-stalls.md). |

## Full tails

| Option | Verdict |
|---|---|
| Send the live events to the scored borrowers | Not built: 3,000 borrowers would get a day's events every 13 s. |
| A fixed crowd of unscored borrowers | Not built: their tails would grow with the run's length. |
| 150,000 places, each of whose holders gives way to a new one after 162 events | Chosen. An event meets about 80 rows throughout. |

Events that are over 30 minutes late go to each place's first holder, who has three days of events on disk. In a run of 945,000 events the last save
then read 122 MB. Applying now takes 119 to 130 µs a request, where an earlier measurement on empty tails gave 50.

## Upkeep

A day's upkeep took 23.42 CPU-seconds with 3,000 borrowers and 5.56 with 300. The slope is 77 µs a request, against 91 by division. Live events are
now charged only for their spills, 8 to 9 µs, since the slope has their flushes. The slope is measured once for a set-up, and its spread is not known.

## Cutting a node off

A proxy before each port would slow the calm traffic too, and cannot tell who opened a connection under TLS. A filter by port misses the node's new connections.
So the node starts in a cgroup of its own, whose packets the kernel drops.

## The baseline

It is `e9776c7f`, which is `c1bf624f` with only the benchmark changed. It ran alone on a virtual machine of 32 AMD EPYC cores and 128 GiB. The two set-ups
ran side by side on 16 cores each, in about 8 minutes. No checked answer was wrong.

```sh
furrow bench --shape harrow --borrowers 3000 --node-memory 12 --dir H --set-up-only
furrow bench --shape fraud --nodes 6 --node-memory 8 --dir F --set-up-only
times="--warmup 45s --ramp 35s --duration 40s"
furrow bench --shape harrow --borrowers 3000 --dir H $times --rate 20000 --node-cores 6 --node-memory 12
furrow bench --shape harrow --borrowers 3000 --dir H $times --rate 40000 --node-cores 8 --node-memory 24 --warm   # and with --java-client
furrow bench --shape fraud --nodes 6 --dir F $times --rate 8000 --node-cores 4 --node-memory 8
```

| | 20,000/s, three runs | 40,000/s | The same, Java client | `fraud` |
|---|---|---|---|---|
| **Requests per CPU-second** | **2,024; 2,122; 1,994** | **1,971** | **1,968** | **617** |
| p99, ms | 8.4; 7.3; 8.3 | 458 | 478 | 195 |
| In the worst 10 s | 12.5; 10.8; 11.5 | 623 | 721 | 245 |
| Misses; in the warm-up | 0; 0 | 0; 19,374 | 1,250; 21,460 | 0; 0 |
| Events readable at p99, ms | 130-134 | 248 | 483 | 154 |
| Device reads a request | 1.28 | 1.23 | 1.31 | 5.56 |
| Bytes of memory for a borrower and copy | 7,345-7,428 | 8,309 | 8,280 | 13,513 |
| µs a request: sockets and reads | 57-60 | 55 | 56 | 342 |
| Scoring | 126-134 | 144 | 144 | 703 |
| Kafka | 19-20 | 20 | 20 | 43 |
| Applying | 119-130 | 149 | 148 | 135 |
| Upkeep | 93 | 99 | 98 | 142 |
| Peers and logs | 21-23 | 19 | 20 | 85 |
| Compilers | 20-21 | 7 | 6 | 103 |
| The rest | 17-19 | 13 | 16 | 68 |

Only the runs at 20,000 had no caveat. The Java client gained nothing. Each team now has its own, which sends 667 requests a second and so has little to pipeline.
In that run the driver was itself 196 ms late at p99, so its latencies say little of the nodes.

**Capacity,** from one search each: 36,742 requests a second on three nodes of 6 cores, and 12,176 on three of 2. The second is from
`--scenario overload --borrowers 3000`, which went on to these:

| Plain requests at | Answered, of the capacity | p99 of the answers, ms | Missed during it | Normal after, s |
|---|---|---|---|---|
| 1.5 times | 110% | 992 | 98,474 | 0 |
| 3 times | 191% | 993 | 264,871 | 1 |

More than the capacity can be answered, since the capacity is found with 7.5 events for each request, and an overload raises only the requests.

## Open

- In one small run of `overload-java`, with nodes of 3 GiB on crowded cores, the nodes stopped taking connections at 27,000 requests a second and the benchmark never ended.
  It was of `20d4192a`. The nodes' logs were not kept. [The likely cause](governor.md#nodes-that-stopped-taking-connections) was the benchmark's own limit on the cache.
- The run that followed the search on 6 cores had the caveat that its history had ended over 30 minutes before, though it took ten. That was not looked into.
