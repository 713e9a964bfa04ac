# Packed rows in memory tables

## The problem

On the standard shape at 40,000 requests/s, the store's write side took 63 µs of a request's 188, summed over three copies:
compaction 22, applying the log 16, flushes 14, the collector 8, staging and comparison 3. Its share of the goal is 18.

Compaction came first because flushes were small. An event took 120 bytes as plain longs, and about 200 with the runs that
held it. So we reckoned that each of 12 stores flushed every 7 s, with two rows for each borrower. A row then paid for most of an entity's record,
and was soon rewritten.

## Options

| Option | Verdict |
|---|---|
| Pack rows, so that more fit before a flush | Chosen. An event takes 48 bytes with its index. |
| Link each row to the entity's one before | Not built. A read would wait for each row in turn; an [earlier trial](storage.md) put that at 0.3-0.55 µs a row. |
| Variable-length rows | Not built. Each cell's place would depend on the one before. |
| No index for staged rows | Not built. A published load is read while it is still in memory, and its index costs about 0.3 µs a request and copy. |
| Merge eight segments at a time, not four | Only for the decision log, at 16. By estimate, reads of events would lose what compaction saved. |
| Leave a load in two segments | No. It saves about 2 µs in the benchmark, where loads are replaced within a minute, and costs every read of a real one. |

Rows now lie in arrival order. A **layout** gives each column a fixed number of bits, around its first value, and a row names its
layout in its first byte. A value that does not fit starts a wider layout; old rows stay as they are. An entity's runs hold only
addresses, so a read fetches all its rows at once.

Busy borrowers are the most read, and unpacking their rows one by one would be dear. So at 56 rows a tail is packed into columns,
together with the newest block until that has 256.

## What measuring changed

`TrafficBenchmark`, in µs a request and copy. These are single runs on a busy machine, of 90-150 s of traffic.

| Step | Cost | |
|---|---|---|
| Before | 12.0 | |
| Packed rows | 9.8 | A disappointment: each load that was sealed half in memory still forced a flush of its whole store. |
| No such flush while the load has only one segment | 8.5 | A flush every 18 s, with 5 rows a borrower. |
| A third of the heap, flushed at three quarters; tighter loops for packing, unpacking, varints and dictionaries; wider merges of decisions | 7.0 | A flush every 28 s, which is about when the write-ahead log asks for one anyway. |

## Result

Old and new alternately, three times each, on a virtual machine of 8 cores that ran nothing else. The new code also has the faster
row decoder of the same day.

| | Before | After |
|---|---|---|
| 440 s of traffic, a request and copy | 15.4-16.6 µs | 8.6-10.0 |
| Of that, applying | 3.5-3.7 | 2.3-2.7 |
| A read in the same runs | 10.5-10.9 | 8.7-10.0 |
| An event among a million borrowers | 0.58-0.82 | 0.40-0.41 |
| A loaded single value | 0.34-0.37 | 0.25-0.26 |
| A loaded row of 20 values | 0.53-0.84 | **0.62-1.00** |
| An event of 500 borrowers that all have many in memory | 0.31-0.43 | **0.53-0.86** |
| An event of one very busy borrower | 0.46-0.47 | **0.62-1.02** |

The last three are worse. A loaded row that is alone in its entity gains nothing from being packed, and a busy borrower's row is now
packed three times before its flush.

## Still open

- The goal of 18 µs is missed once compaction has run for some minutes: 26-30 µs for three copies after two levels.
- A quarter to two fifths of a flush or merge was the kernel finding fresh pages for the page cache. That is dear on these virtual
  machines, and only fewer bytes would help.
- Half of applying is two cache misses a row, for the slot and the run.
