# Cheaper reads

## The problem

The goal of 10,000 requests per CPU-second leaves 100 µs for a request and its 7.5 events, and we gave 30 of them to storage
reads and evaluation. A profile of a real node under `furrow bench` (100,000 borrowers, 10,000 requests/s) showed 103:

| | µs a request |
|---|---|
| Merging checkpoints, one for each day's block | 24 |
| Unpacking rows | 14 |
| Filters | 10 |
| Folding rows | 9 |
| Five stored views | 17 |
| Finding the borrower's blocks | 12 |
| Results, availability and the rest | 17 |

Building checkpoints took another 12 in that profile (under 2 in later ones), and their files were nearly as large as the events.

## What we changed

**Checkpoints form a Fenwick tree.** We first meant to store, with each block, the aggregate of it and all newer ones, so that a
window is one merge. But one corrected event would then spoil every checkpoint older than it, and a read of the past could use
none. In a Fenwick tree counted from the newest block there is still one checkpoint per block, the newest n blocks take one merge
per set bit of n, and a spoiled block costs a logarithm. Each is built by the code that reads them, from the smaller ones.

A checkpoint now has pages for a window only if a read of the present can use them, or if it covers 4,096 rows. That cut the
files to a third: 146 to 47 MB on 100,000 borrowers, 286 to 92 MB on 200,000. Checkpoints of blocks in memory went: we reckoned
that 255 rows fold with vectors about as fast as they merge, and its first reader paid for every measure of every view.

**Narrow columns are folded with the Vector API.** A batch holds a column as ints while every value fits 25 bits, and falls back
to longs and the old loops otherwise. Unpacking, comparing, gates, counts, sums, squares, extremes and small sets have vector
forms. `first`, `last` and `time_since_last` look at one row per block and no longer unpack the times.

**Repeated identities go through one hash table.** Blocks that overlapped were compared pair by pair, which is quadratic when most
events are late, and with over 64 of them each comparison read both blocks again.

**`read` uses checkpoints.** Its two times come from a second fold, newest first, which stops reading once all are settled.

**Less pointer chasing.** A table remembers which parts reads of the present may see. A plan's availability outlives the catalog.
Results are packed in an array. Checkpoint pages are in order of filter. A filter's last gate is left to its reader. Each of these
was aimed at 1 to 5 µs in the profile, which is less than our runs varied, so we can't credit any of them alone.

## What we measured

In one process (`EvaluatorBenchmark`), µs of CPU as the range of three rounds. The four ran at the same time on a busy machine.

| | 30-100 events a month | 648 a day | The same, 200 aggregates | A million events | 200 stored |
|---|---|---|---|---|---|
| Before | 14-16 | 79-85 | 107-114 | 652-847 | 9-10 |
| After, no vectors | 14-18 | 63-85 | 86-93 | 194-216 | 9-10 |
| After, limited to AVX2 | 13-14 | 43-46 | 56-61 | 139-179 | 8-10 |
| After, AVX-512 | 12-17 | 42-52 | 51-59 | 135-155 | 7-9 |

One borrower with 120,000 events at 30,000 a second, half of them flushed. Milliseconds for a read, from one run each:

| | 50 ms of disorder | 2 s | 50 ms, 1% sent twice | 2 s, 1% sent twice |
|---|---|---|---|---|
| Pair by pair | 0.06 | 4.1 | 6.8 | 174 |
| Hash table | 0.08 | 2.9 | 3.0 | 4.4 |

In real nodes, on an idle machine with AVX2 only, which is slower than the one above. Three nodes of four pinned cores with ZGC,
`furrow bench --borrowers 100000 --rate 10000`, 25 s of warm-up and 15 s measured, with a profiler sampling. Fresh clusters, the two
commits in turn. The later commit also has other work, so only the first column is this page's alone.

| | `Evaluator.read`, µs a request | Requests per CPU-second | p99, ms | Misses |
|---|---|---|---|---|
| Before (`3a22b95`) | 261, 161, 155 | 605, 1,612, 1,611 | 2,384, 4.2, 6.1 | 74,873, 0, 0 |
| After (`539b5ad`) | 89, 94, 89 | 2,087, 2,037, 2,026 | 5.1, 5.0, 5.2 | 0, 0, 0 |

**We missed the 30 µs, by a factor of three on that machine.** No answer was wrong. One run each of two other shapes there:

| Shape | Result | Target |
|---|---|---|
| `hot`, 100,000 borrowers, 10,000 requests/s | p99 9.7 ms, and 12.3 for the hot borrower | 15 ms; not tried at the full rate |
| `deep`, 1,000 borrowers, 20,000 requests/s | 5,039 requests per CPU-second, p99 3.4 ms | 8,000, missed; 5 ms |
| Its disk | 15 bytes an event, and 6.4 more in checkpoints | 30 |

## What failed, and wrong guesses

- **Vectors of 512 bits only.** The early prototype had gained nothing from AVX2, so the first kernels required AVX-512. The next
  machine we measured on had only AVX2, and silently ran the old loops: 138-144 µs in a node, against 177-329 before. With
  ints in place of longs, AVX2 gains as much as AVX-512. The first version is in `experiments/read-speed/`.
- **Transparent huge pages for the heap** (G1). 121 against 118 µs on one machine and 144 against 144 on another, one run each.
- **Kernels inlined into their callers.** One node's profile showed sums running unvectorized, allocating every vector, a minute after its
  start. We took it for a caller waiting to be compiled again. Nodes now compile the kernels apart, and the next profile had none.
- **Bit-sliced columns** would need no unpacking and no incubator module. We counted about as many instructions as for vectors,
  and every merge would have to transpose, so we did not build them.
- We expected a loop in one process to predict a node. The same code costs two to three times as much in a node as in a loop.

## What was left

[A later entry](reads-in-a-node.md) takes this up.

Of the 89 µs, filters and folds take 24, the five stored views 14, finding blocks 13, merging checkpoints 12, and reading and
unpacking blocks about 13. All but the first are chains of cache misses that wait on each other.

Not tried: evaluating several requests together so
that their misses overlap, one file for all stored views of an entity, and checksums per column, so that the block at a window's
edge need not be copied whole. The last two would also cut disk reads, which this work did not touch.

## Vectors need a core to spare

On two cores shared by three cold nodes, `TrainingEqualsServingTest` timed out in its first rounds. Stack samples showed the event
loops inside the Vector API's Java fallback, which is what runs until the optimizing compiler has got to a kernel. With vectors off
the unchanged test passes there, so a node with under two cores of its own now uses the scalar loops. Larger nodes still pay this
for a while after they start; [a later change](reads-in-a-node.md) keeps them on the scalar loops until the kernels are compiled.

## `EvaluatorBenchmark`, before 0.4.0

CPU time to evaluate and score 200 features, with 2,000 defined and the data in the page cache, without HTTP. The ranges
are over three rounds on one core of a shared AMD EPYC machine.

| Manifest | Borrower | Microseconds |
|---|---|---|
| 200 stored | any | 7-9 |
| 100 stored, 100 aggregated | 30-100 events in 30 days | 12-17 |
| the same | 648 events a day | 42-52 |
| the same | a million events in 30 days | 135-155 |
| 200 aggregated from 40 views, no hops | 648 events a day | 51-59 |

In a node under traffic the processor's caches are colder, and the same work costs two to three times as much.
