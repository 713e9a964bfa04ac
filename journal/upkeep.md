# Cheaper upkeep

**Problem.** `harrow` charged 69 µs a request for the daily upkeep and for events, and applying them took 15 more. The aim for all that was 30.
**The two charges are now 53, and applying is unchanged.**

## What is charged

| Charge | Measured on | Has |
|---|---|---|
| Events | One shard of 10,000 borrowers, for a day | Spills, flushes and the merge into two days. A µs for an event and copy is 22.5 for a request. |
| Daily | The slice's last two days, in 36 stores | The same again, and the merge into eight days, checkpoints, summaries and the nightly check |

Each row below is one set-up, with three nodes of 2 cores on a shared machine. The events' charge does not depend on the slice, so its two values show the noise.

| Borrowers | Commit | Daily, µs | Events, µs | Bytes written |
|---|---|---|---|---|
| 3,000 | `3df16097` | 53 | 16.1 | 160 |
| 3,000 | `bbf0487c` | 39 | 13.6 | 160 |
| 1,000 | Before | 89 | 14.0 | 163 |
| 1,000 | `fa3e7d95` | 68 | 11.9 | 163 |

With 3,000 borrowers, an event and copy takes 41.2 bytes of disk.

The benchmark was left as it is, though it errs both ways. With 3,000 borrowers:

| | µs a request |
|---|---|
| Over: the history's spills, flushes and first merge are in both charges | 10 |
| Over: costs that are fixed for a store, by a line through the two sizes. A real shard has 1,600 times the borrowers. This overlaps the row above. | 15 |
| Under: the merge into 64 days, which a history of 33 seldom meets; by estimate | 5, and 41 bytes |
| Under: the weekly audit, from one profile of a first one | 5 |
| Under: the network's threads, as they ship summaries | Not measured |

## What each change gained

These are profile samples of old and new, side by side on the same input (`experiments/summaries`), or from the set-ups above.

| Change | Its part, before and after | Why |
|---|---|---|
| The manifest is appended to | Commits: 2,755; 1,199 | It encoded every segment, made a file, renamed it and synced three times. |
| Unpacked rows lie a column at a time | Packing: 734; 371. Unpacking: 682; 564. | Bounds are found with vectors, and eight cells are packed at once. |
| The same, for summaries' edges | 873; 741 | Single rows got dearer to copy. |
| A run's oldest block has a checkpoint of all its blocks | Merging pages: 1,126; 880 | A long window holds most of its runs whole. |
| A `first` or `last` stops at the first row that passes | 478; 238 | It filtered the whole batch for each. |
| A checkpoint is touched once a page | 505; 259 | Each touched cache line took two atomic updates. |
| Files are written in aligned pieces of 256 KiB | 0.82 ns a byte; 0.62, in a loop of its own | Writing, syncing, mapping and deleting are all cheaper, probably for larger folios. |
| A run that fills its round has no Bloom filter | 4% of the events' charge; none | Saves have already looked up the next round's late rows. |

### The manifest

A torn last edit must be dropped, but a damaged one must not: the log may have been trimmed by then. A second sync for a length would tell them apart.
We move the file's leading checksum after the edit's sync. At first that had no sync of its own, so after a power cut, damage to just the last edit would have passed for tearing.
It has one now; the figures here are from before that.
That checksum also lets an older release refuse the file as newer, where it would have taken it for damaged.

### Loads

`StoreBenchmark`'s loads, in µs a row, beside `5220c06c`. These are the medians of three, and the third load has 10 M entities.

| In this order | `5220c06c` | `fa3e7d95` |
|---|---|---|
| 20 single values for each entity | 0.45 | 0.51 |
| The same again | 0.53 | 0.48 |
| One for each | 0.78 | 0.73 |
| Three loads of 20 values a row | 1.35, 0.94, 1.00 | 1.03, 1.00, 1.04 |

They had gained two costs of about 0.04 µs each: SHA-256, and clearing fresh memory. Against those, a new load with one row for each entity is now counted without a walk,
and the index of entities grows without a branch on each slot.

The first load is still dearer, but only in a new process. Three like it in a row took 0.60, 0.32 and 0.32, against 0.52, 0.37 and 0.27. Touching each chunk's end ahead of a flush gained nothing.

## Turned down

All but the last are estimates from the profiles, in µs a request.

| Option | Gain | Why not |
|---|---|---|
| Extend the last summary, and take out the rows that left | Little | A `max` or a distinct count can't lose rows, and a week's window loses one of its maximums in most rounds. |
| Extend a private record of the rows that stay all day | 3 | A second kind of record, with its own rules for loads and corrections |
| Flush or merge once, and ship the run | 4 each | Shipping costs half of building, and the copies would no longer check each other. |
| Ship checkpoints | 3 | A third protocol for files |
| No checkpoints in runs of two days | A loss | Summaries would fold those rows four times a day. |
| Periods of 4 and 64 days | 3, and the benchmark would show 120 bytes | A borrower without a summary would read 15 runs, not 9. `harrow` has none, so it would hide that. |
| No spills; keep the log for a round | 3, and 46 bytes | The log is over twice as large, and a snapshot would need a flush. Backups take one every 15 minutes. |
| Sum two filters at once, or look sums of four rows up in tables (`SumKernels.java`) | 1 | With 80 filters and 640 rows, 2.8 µs became 2.0-2.7 and 1.9-2.2. At a score's size the tables were a fifth slower. |

So the target of 120 bytes is missed. It allows a spill, a flush and only one merge.

## Unagreed runs

Nothing had watched `furrow_runs_unagreed` under faults. In two set-ups, all three copies had files of equal size and footer for every run of events and of loads. Reading the code found three causes:

- The `moved` companion may rightly differ. It is no longer listed.
- The count was made once a round, so a member that was away then kept it up for six hours. It is now made again in half an hour.
- Loads merge by size, so a copy that missed several groups them differently for good. Merging them by periods would end that, but would mix replaced loads with current ones. It stays.

## Wrong guesses

- Columns gained nothing at first. The compiler does not vectorise a loop that finds only a minimum: 166 ns, against 49 for the minimum and maximum together.
- The filter was first left out by when a flush came. Copies that flush at other times then wrote other bytes, which a test caught. It now follows from the run's own times.
- We expected fixed costs to be most of the gain. By the line through both sizes, they fell from 18 µs to 15, and the rest from 35 to 24.

## The distance to the floor

| µs a request, 3,000 borrowers | Daily | Events |
|---|---|---|
| Building summaries; shipping and checking them | 11; 3 | |
| Flushes | 5 | 6 |
| Merges | 5 | 4 |
| Checkpoints | 5 | |
| Spills, with their look-ups | 2.5 | 2 |
| Manifests, small files and the rest | 7.5 | 1.5 |

A request's share of the writing is 8.3 KB. Hashing and writing that take about 10 µs, and folding about 8, so this design can't go far below 30 even before applying.
The rest is flat. Applying is a quarter clearing pages, which a long run does not do, and nearly a third dictionaries.
