# A flat score

## The problem

Finding, folding and the model took 85 µs of a `harrow` request in a node's profile (300 borrowers, 5,000 requests/s). A prototype with none of the product's rules took 16 to 22,
so the aim was 35. **It is missed: they take 13% less than before.** A second, flat path was built twice, gained up to 7 µs more, and was not kept.

All figures are from a shared virtual machine at 2.45 GHz with a load of 60 to 250. Two processes there differ by a third, so [a harness](../experiments/flat-score/README.md) loads several builds
into one process and has them take turns over a real node's folder. With the core's caches emptied before each step, it gave the node's total, and each part within a fifth.
Two copies of one build mostly agree within 1 µs, and at times only within 2.5, since each is compiled afresh.

## Where the time goes

| One build, by what the core has just done | µs to evaluate | So this costs |
|---|---|---|
| The same question | 22 | Instructions: 22 |
| The same model, for another borrower | 39 | The borrower's data, and mispredicted branches: 17 |
| Another model | 46 | The plan's tables and branches: 7 |
| That, with another evaluator | 49 | Scratch space: 3 |
| Other work | 65 | Cold code and shared objects: 16 |

The first row is from another run than the rest. A miss that waits for the one before costs 140 ns with huge pages and 230 without. Independent ones cost 11 and 17 each, and lines in a row 6 and 7.
In the same cold harness the prototype takes 24 µs with its model, where we took 75.

No part is large. A score runs about a hundred small methods, and a cold one costs 0.2 to 0.4 µs whatever it does: `isSaved`, which returns true, took 0.2.
The compiler also puts about 80 instructions of range checks before each loop, which is more than two of a fold's steps. A score had 33 runs of steps, with 4 steps each.

An average score folds 290 rows for 140 measures. 95 rows are the tail's, in 14 chunks, and a third of the tails are split for an echo.

## What each change gained

| Change | By itself, µs cold |
|---|---|
| Trees: one short loop takes a level's misses, and another compares. Below the fourth level, three levels lie together. | 2.7 (9.1 to 6.4) |
| A tail's rows are placed in one loop for each layout, a part takes the flags of the whole, and times are searched without branches | 0.5 and 2.6 in two rounds |
| A stored row's values come straight from its bytes | 0.4 to 1.5 |
| `NarrowSteps`: all counts, sums and extremes in one table, with counts inside the sums' kernels. A block unpacks all columns in one call, and a tail's from words side by side. | 2.2 warm, and **nothing cold** |
| The same without touching the old table too, and with columns in order; no listing for a score that has all it needs; loops of their own for four aggregates; a summary's bounds in one object | 0.5 to 5, not timed apart |

| All of them, three rounds by turns | Before | After |
|---|---|---|
| Cold | 83.3; 82.9; 84.3 | 72.9; 69.8; 74.3 |
| Cold, with AVX2 only (two rounds) | 97.0; 95.9 | 91.0; 87.3 |
| Cold, on a node whose files fit in memory (two rounds) | 87.4; 86.7 | 78.8; 77.0 |
| Warm (one round) | 51.7 | 43.9 |

`EvaluatorBenchmark` ran once for each build, side by side. `deep` went from 86-96 µs to 80-90, and `sparse`, `busy`, `mixed` and `hot` stayed within the noise.
Its `stored` was 2 to 9% slower. That loop then got its lengths a word at a time, and in a second pair took 19.6-20.0 µs against 19.1-20.6. Training was not timed.

On a quiet machine, at 20,000 requests/s with 3,000 borrowers, the benchmark's `scoring` fell from 120-134 µs to 93-110 between `f632d1a3` and `d0f488d9`, in three runs each.
That span also has changes to the request's path outside the evaluator. Device reads were 1.2 a request, so the aim of one is missed too.

## A second path

The idea was one method from the rows and pages to the values, for a batch of narrow columns. It left visibility and marks where they are, so only arithmetic could send it back.
Both forms gave the same bits as the general fold on `harrow`. Neither has tests of its own.

| Form | Lines | µs less than main, cold | Warm |
|---|---|---|---|
| With kernels and decoders of its own | 555 | 2 to 11, mostly 6 | 1 to 3 |
| Sharing kernels, decoders and rounding; with backing off, and a sample compared | 1,054 | 1 to 5 | 0 to 2 |

The form that we would want to own gains about 1% of a request. For that, eight aggregates would be written twice, so both are [patches](../experiments/flat-score/README.md).
We had estimated 19 µs for it, and 9 for `NarrowSteps`. Nearly every estimate here was at least twice too high: what one method no longer waits for, the next one does.

The prototype's other savings are the product's rules. Its tail needs no sorting and has no repeats, its rows have no nulls, and it asks no catalog.
One entry for each entity would overlap about three more misses, or 0.5 µs, and every view's load would rewrite it. It was not built.

## Device reads

A score itself makes 0.85 to 0.96 reads in a small slice. One cause of more was in the store. A borrower with over 1,024 rows in a tail has them sealed, and the sealing may not wait for the disk.
So every late row counted as a correction, though a save had already looked it up. Each score of such a borrower then made about twelve look-ups on a `read` thread.
Two of 300 borrowers were such, which is about the share that decides a p99. Sealing and reads now use the save's verdicts, and `ColdReadTest` holds such a score to one read.
A late row that is sealed before its save is still looked up.

By our reckoning, most of what the benchmark counts beyond that is the saves' own look-ups: 0.06 late rows a request, on three copies, at up to three reads each.

The cache of records was suspected too. In a simulation of `harrow`'s requests with room for 1.35% of the records, it serves 23.2%, where the best choice would serve about 26.
Eight rules that count sightings served 22.4 to 24.0%, so it stays as it is.

## Busy keys

A read of a key with 3,000 events a second, by one of 60 models, catches up with seven ticks. It took each by itself, and copied a row for every `last` each time.
It now takes them together, unless one loses a row that another gained. It copies only the rows that are still the best afterwards, and finds extremes a stretch at a time.
By turns, that took a read from 399, 467 and 386 µs to 301, 346 and 282. Building the folds fell by a tenth.

**The stall at a key's first live folds remains.** One run of `harrow --hot` had 100 borrowers, 3,000 requests/s, nodes of 2 cores and a profiler. It missed 21,988 requests in its first 25 s,
in which the JVMs were cold too, and none afterwards. Its p99 was then 44 ms, and none of 181 checked answers was wrong. Evaluation took 145 µs a request, of which live folds had 38%.

A quarter of what is left is the fold's kernels. One live fold for all models would, by estimate, halve a read and build six times faster. It was not built.

## Summaries in memory

Not built. An average record has 13.3 KB: 7.7 for its 489 edge and picked rows, and 5.5 for its pages. Half of the edge has left its windows at an average moment.

| Of a borrower's 24 KB on three copies | KB |
|---|---|
| Three tails | 10.8 |
| Stored rows on a serving copy and a warm one | 5 |
| Left for the record | 8.2, which is 62% of the records, or 87% with edges trimmed |

A record in memory spares listing it (4 to 6 µs here), and the kernel's 21 to 27 for a read. It does not spare the evaluation: from the page cache that took no less.
About 23% of scores already have theirs, so roles would gain 12 to 22 µs for callers that route, by this arithmetic. Others would pay more than that for forwarding.

The first that we built had a node fill in stored rows only for the shards that it leads, and give 68% of its cache to records. It had no warm copy, and [a later trial](six-steps.md#copies-with-roles) replaces it.
We ran it once in each way, with 600 borrowers at 1,000 requests/s, on three nodes that shared four cores of a crowded machine. No checked answer was wrong.

| KB read from the disk for a request; misses of 15,000 | As it is | With the patch |
|---|---|---|
| The Java client | 12.9; 0 | 7.9; 76 |
| The same, with a node killed in the first second | 11.3; 0 | 8.4; 809 |
| Plain callers | 11.0; 0 | 8.7; 0 |

**That is no fair trial.** With the patch the nodes held twice the cache that they may, probably since a slice's small files are copied whole unless their rows have been filled in. That would also be why plain callers gained.
The misses may be the machine's. Even so, two fifths of the reads are about 6 of [the loops' 131 µs](spare-loop.md#the-remaining-budget). A full shard has 1 GB of stored rows, which a node that takes it over would have to read
while each of its scores made ten more reads. It stays out of the product.

## What failed

| Tried | Result |
|---|---|
| Turning a value into a double without a branch | The model took 0.5 µs more |
| Tree nodes in blocks of 32 bytes, or in random order | 12 to 13 µs a call, like the layout that we kept |
| No unrolling; no range-check elimination; no safepoints in loops; the JVM's usual inlining | Slower, or within the noise between processes |
| A suspicion that the machine forbids loads to pass stores | It does not |

## What is left

| Cold µs | Now | Worth trying |
|---|---|---|
| Gathering the tail, and its columns | 13 | Ids apart from the other cells, which would spare half of the lines |
| Filters and steps | 10 | Bytes for columns with few values |
| Edges and pages | 8 | |
| Stored values, with their listing | 7; 15 on a node whose files fit in memory | The cache of latest rows on such nodes too |
| Listing the record, and the plan | 8 | |
| The model | 7 | Nodes of 4 bytes, with an exact look on a tie |
| Results | 5 | |
| Copying and checking the record | 4 | Reading it in place |
