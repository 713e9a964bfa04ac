# Recent events in tails, saved by spills

## The problem

The log asked for a flush every few minutes, so a borrower's day lay in three or four open runs, and each event was rewritten about ten times on each of three copies.
On the small `harrow` run (1,000 borrowers, 6,000 requests/s, three nodes of 2 cores), `5220c06c` made 3.2 device reads a request. Flushes and merges cost 45 µs
a request and wrote 320 bytes for each event and copy. Applying the log cost 17 µs.

## The choice

Durability and density were one step, the flush. Now a *save* only appends new rows to a spill file, and a *flush* comes once a round. [The docs](../docs/internals/tails.md) describe it.

| Where recent rows live | Verdict |
|---|---|
| The old memory table, flushed seldom | Tried before: 28 µs to find a borrower's rows, each a cache miss, and 36 GB of heap on a real node. |
| A run in memory, merged at each spill | Not built. With hourly merges a row is packed 3.5 times, about 500 ns by estimate, and a read still has a memory table beside it. |
| A packed block for each entity, packed again every 32 rows | Not built. It needs an allocator that frees under readers, and its 33 bytes a row become 37 with fragments and waiting rows. |
| **Rows packed once, into chunks of eight for each entity** | Chosen. Nothing moves or is freed until the whole tail goes, and one word publishes a row. |
| The same without ids, which are half of a row | Not built. It would allow rounds of 12 hours, but a tie of times, a history and the flush would read the spills. |

Rounds were to be eight hours. That needs 4,600 bytes a borrower, and the cache of stored rows could spare only 3,600, so they are six. Shards take turns, which halves the memory.
The cost moved to the summaries, which were then rebuilt from all runs four times a day: 59 µs a request became 92.

## What each step gained

Single runs on a shared machine, so the µs are rough. The counts are steady.

| | Device reads | Events' upkeep, µs | Bytes written | Applying, µs |
|---|---|---|---|---|
| `5220c06c` | 3.2 | 45 | 320 | 17 |
| Tails alone, on the old history with its open runs | 3.3 | Not measured | | 26 |
| With rounds, and the cache of stored rows | 0.80 | 14 | 122 | 25 |

The 122 bytes are a spill of 46, a flush of 35, and a merge of the day's four rounds. A borrower's tail took 3,576 bytes.

## The spill

| | ns a row | Bytes a row |
|---|---|---|
| List each row's address, and at the save gather the rows and pack them as blocks | 355-380 | 40 |
| **Copy the packed rows and keys as they arrive** | 70-160 | 46 |

The first reused the block format, and was guessed at 50 ns. But a row has left every cache by the time of a save, and half of its cost was fetching it.
The second holds a copy until the save, which the log's size bounds.

A save each minute also rewrote the dictionaries after every eighth file, which doubled the bytes of a slow stream's spills. The chain now has up to 64 files.

## Settling

Versions within a tail need no look-up: the read's sort puts them side by side. That leaves rows that are not newer than the earlier runs, 0.8% of harrow's.

| Who looks them up | Verdict |
|---|---|
| The thread that applies the log | No. It would wait for the disk. |
| Each read | No. By estimate half of the scores would have such a row, and read a closed run. |
| **The save, which keeps the verdict in two bits of the row** | Chosen. A restart repeats nothing, and the flush has no look-ups left. |
| Fingerprints of three days' times in each summary | Not built. It would end the look-ups, for 2 KB more in every score's read. |

**The benchmark flatters this.** Its live events are for keys that no run has, and the whole day's runs are cached. At full size a look-up is up to three reads from disk, by estimate
0.5 reads and 5 µs a request. The old flush paid at least as much.

## Wrong guesses

- **Applying got dearer, not cheaper.** A quarter is the kernel clearing fresh huge pages. A node stops paying that after its first round, but a run of a minute never does.
  Touching the memory at the start would hide it, and take it from the page cache of every node that does not need it, so that was not done.
  A third is the six dictionary look-ups of each event, as before.
- **A read was guessed at 2 µs and takes 7-9.** Half is the walk of a dozen chunks, each a miss of about 250 ns here. Hints in the entity's record would let it walk three stretches abreast,
  for 8 bytes an entity and perhaps 2 µs. The benchmark's history arrives borrower by borrower, so its chunks lie closer together than real ones. It still measured 9 µs.
- Rows of several layouts were thought to be rare. An entity's first rows nearly always predate the last widening, so a read works in spans.
- A radix sort of the entities took three times as long as `Arrays.sort`, which is vectorised.
- A timer that freed a flushed table's memory held the table itself, with its sealed blocks. That ran an 80 MB heap out of memory.

## Loads

They use the same memory table. Run side by side with `5220c06c`, `StoreBenchmark`'s loads first cost 17-55% more. After the sort and the prefetching were mended, most were 7-25% dearer,
and the last two level or cheaper, once the pool of memory had stopped growing. What is left is mostly clearing pages.

## Other shapes

`standard` with 50,000 borrowers at 8,000 requests/s answered 4,427 a CPU-second, against 3,222 on `5220c06c`. That is one run each, with the same day's other changes. It is too short
for a round, so it charges the new build no flush.

## The distance to the floor

A prototype appends in 47 ns and packs in 78, with numbers for keys and no dictionaries, nulls, texts or files. That is 3 µs a request. We are at about 39, from 62, and the aim was 12.

| µs a request | Now | The next step |
|---|---|---|
| Dictionaries | 7 | Code a write's few distinct texts once, in the log entry |
| Clearing pages | 5.5 | None; a long run has none |
| The rest of applying | 12 | Larger writes. At this rate one has a few dozen rows, and meets cold caches. |
| Spill and flush | 9, by estimate | Flush once for a shard, and ship the run |
| The day's merge | 5, by estimate | Merge rounds into four days at once |

## What an event costs

Harrow's events in the store alone, for one copy, in writes of 75 rows to each of 12 shards. The machine, an AMD EPYC with JDK 25, was shared and busy.
Ranges cover three rounds of `dev.furrow.store.RowsBenchmark EMPTY_FOLDER`, started as the [store's benchmark](../docs/internals/benchmarks.md#benchmarks-of-single-parts) is. Times are thread CPU.

| An event | Append, ns | Spill | Flush | Restart | Bytes in memory | Spilled | Flushed |
|---|---|---|---|---|---|---|---|
| Of a borrower with 162 in six hours | 480-870 | 140-160 | 230-260 | 300-360 | 43 | 46 | 35 |
| Among 40 M borrowers, about one each | 410-1,030 | 70-110 | 570-830 | 210-270 | 93 | 50 | 88 |

Finding a tail of 81 events and unpacking nine of its fields takes 7-9 µs, half of it in cache misses.
