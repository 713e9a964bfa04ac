# Where the time goes

[A later entry](tail.md) traces the slowest requests, and has this table after their cures.

The main job ran at its full rates on three virtual machines of 8 AMD EPYC cores: `harrow` with 3,000 borrowers, 40,000 requests/s, 300,000 events/s and a backfill of 78,000 rows/s, for 220 s after 60 of warm-up.
Four drivers and the broker had machines of their own. The build was `482d666e`. No request missed, and none of 8,805 checked answers was wrong. The rates are a large lender's, but the history is a slice, since a machine had 32 GiB of disk.

**The hosts were crowded.** They withheld 0.5 to 1.0 of a node's 8 cores on average, and up to 2.4 of a driver's. No span of 5 s was free of that, so there is no figure without it.
This is the best of [four runs](separate-machines.md#the-main-job-again). It had 2,000 connections in place of 500, and 15 rollbacks. For about 180 of those seconds the event loops were [pinned to cores](separate-machines.md#pinning-the-loops), as a trial.

## The table

| | Measured | The limit | Over it |
|---|---|---|---|
| **The time.** The load is paced, so this is the CPU for its 8.8 M requests, spread over 24 cores. | | | |
| The nodes' processes | 90 s, or 245 µs a request | 28 s, or 76 µs | 3.2 times |
| The whole machines, with tunnels and interrupts | 131 s, or 356 µs | The same | 4.7 times |
| **One request** | | | |
| The typical one, by driver | 5.2, 5.3, 6.3 and 11.2 ms | About 2.2 ms | 2.4 to 5 times |
| The slowest 1%, by driver | 32, 33, 49 and 66 ms | | |
| Within its node | About 1 ms; 1.3 to 2.1% took over 15 | 0.2 ms | 5 times |
| An event until it is readable: typical; slowest 1% | 156 ms; 601 to 1,048 ms | | |

| Phase, in seconds | Half of the machines | 90% | The last | Why the last was last |
|---|---|---|---|---|
| From a start until the node listens | 25 | 37 | 37 | Not traced. Its peers took 9 and 25 s for equal data. |
| From a start until it is ready | 49 | 52 | 52 | All waited for the last to listen, and then warmed up. |
| Serving | 220 | 220 | 220 | The load is paced. |
| The last save and its merges, to the second | 11 | 12 | 12 | Probably a slower machine. With equal data and requests, it used a fifth more CPU throughout than the quickest. |
| The same start on 12 machines, until ready | 35 | 38 | 39 | |
| On 24 machines of 3 cores, until the node listens | 10 | 27 | 76 | A slower machine. Its host withheld 1.4 of its 3 cores, and it spent about 50 s touching its heap. |
| On those 24, until ready | 104 | 114 | 137 | Waiting for others. That machine was a registry member, and after a restart of all no member votes until it has heard from the rest. |

Of three machines, 90% is the last.

| A node's machine while serving | Cores of 8 | Share |
|---|---|---|
| Computing: the node's own code | 2.45 | 31% |
| Sending and receiving: the node's socket calls, the tunnel, and interrupts | 0.26; 0.60; 0.30 | 15% |
| On disk: submitting reads, writing and syncing | 0.22 | 3% |
| The node's other time in the kernel: faults and switching threads | 0.34 | 4% |
| Other programs: the cache's limiter, a loop device and the sampler | 0.58 | 7% |
| Waiting for the disk, with nothing else to run | 0.15 | 2% |
| Waiting for the host | 0.77 | 10% |
| Waiting for requests | 2.19 | 27% |

The shares are from `/proc/stat` and each thread's times, read every second. The node's time in the kernel is split by a profile of an earlier run at the same rates.
Each disk did 12,300 reads a second at 0.46 ms, and wrote 66 MB. Each machine received 47 MB a second and sent 34.

| A request's 245 µs | Measured | The limit | How the limit was counted |
|---|---|---|---|
| Sockets, TLS and HTTP | 45 | 37 | [A bare loop in C](serving-loop.md#the-floor), with waking its caller |
| Submitting its 0.9 device reads | 16 | 7 | [A small program](one-read.md#the-distance-to-the-floor), in batches |
| Finding and folding | 54 | 13 | [Small programs and estimates](read-misses.md#the-distance-to-the-floor) |
| Routing, the model, the answer and the decision | 30 | 3 | [An estimate](score-path.md) |
| Reading 7.5 events from Kafka | 20 | 3 | [Parsing alone](stream-readers.md#the-cost-of-an-event), at 0.41 µs |
| Applying them to three copies | 26 | 3 | [A prototype](tails.md#the-distance-to-the-floor) |
| Flushes and merges | 15 | 10 | [Hashing and writing](upkeep.md#the-distance-to-the-floor) 8.3 KB |
| Peers, logs, the registry, compilers and the rest | 39 | 0 | Counted as free |

The first four rows are the event loops' 145 µs, split by that profile. The limits were measured on other machines, and the disks' and the network's own limits were not measured. A day's upkeep of the history is in neither column.
One request's limit is the tunnels' round trip of up to 2 ms, a device read of 0.1 ms, and that CPU.

## What it says

- **The machines mostly wait, so less CPU alone won't bring the slowest 1% to 15 ms here.** A request is on a core for 0.15 ms, waits 0.35 ms for its read, and is in its node for 2.2 ms on average. The rest is queueing behind a loop that is not running:
  the loops stood ready without a core for 0.94 cores' worth of time, while 2.2 cores were idle. Collections add a pause of 13 to 17 ms about every 5 s, and the longest was 62 ms.
- **The tail follows the hosts.** The worst driver was the one whose host withheld most. In 20 s with 0.3 cores withheld, 0.7% of scores were in their node for over 15 ms; with 1.2 cores, 5%.
- **Writes cost about 90 µs of the 245.** With a seventh of the events and no backfill, a request took 154.
- **The distance to the limit is spread out.** No method of Furrow's has over 1.1% of the profile by itself. Evaluating is the largest step, at 41 µs over its limit, and then routing and answering, at 27.
- **The hard cases are not in this table.** [Losing a machine](separate-machines.md#a-power-cut) stopped most scores while the survivors were half idle. That, and not the CPU, was the thing to cure first.

## After those cures

`c592b4cf` ran the same load on the same machines for 138 s, without pinning or rollbacks. The hosts withheld 0.4 to 1.2 cores of a node, and up to 2.5 of a driver.
A request took 235 µs, or 3.1 times the limit, and the whole machines 340. Of 8 cores, the node's own code had 2.33, its time in the kernel 0.81, the tunnel 0.58, the host 0.85, and 2.28 were idle.
A score was in its node for 2.8 ms on average, and 1.3 to 3.7% took over 15 ms. So the calm job is as it was. What stands in the way here is the loops' wait for a core, which was 1.17 cores' worth beside 1.81 of running.
