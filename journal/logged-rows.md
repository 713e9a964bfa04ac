# An event's cost from the reader to three tails

## The problem

The baseline charged a request 125 µs for applying its 7.5 events on three copies, and 20 for reading them. A prototype parses, logs and appends in 11 µs on this machine, of which the three tails are 2.7.

Most of the 125 was one look-up. [A fix](bugs/910-plain-source-in-a-grown-topic.md) has a record compared with the versions that were accepted since it was written. That was spared only for topics that follow
Kafka's Java partitioner or Furrow's. For any other, each copy copied and sorted the entity's whole tail for each event.

The machine is a shared Intel Xeon, whose speed varies by a fifth between runs.

## Sparing the look-up

| Option | Verdict |
|---|---|
| Teach `Routing` more partitioners | No. There is always another, and a topic without keys follows none. |
| A table with the last acceptance time for each hash of entity and time | An earlier patch had that. By our sums it needs 3 MB a shard to keep false matches at 1% for 25,000 events/s. |
| The last partition in each entity's record | Not built. A flush forgets it, and a busy key without a partition of its own would always match. |
| **Bloom filters of entity and time, each for a few seconds' rows** | Kept. They take 2 bytes a row, size themselves, and match under 1% of new rows. |

A match first went the old way, at about 10 µs. With 1% of events delivered twice, that still was 11% of applying. Now `Part.findSince` copies only the chunks that were accepted since the record was written,
and a row is judged only if another partition has had its place.

**The first filters failed in a backlog.** They kept four generations, starting with 64 rows. A backlog asks about everything since it began, so once the first small one was dropped, every row was looked up.
Generations now stay for 20 s, within 512 KiB. A longer backlog pays the short look-up for each row.

The filters were first charged to the dictionaries' budget. A bulk write to many tables could then have taken the room for codes, so they have a small budget of their own.

**Posted rows paid too.** A row that is written over HTTP counted as out of turn, and so was always judged, though it comes after everything by definition.

## What goes in the log

The plan was a final row, which copies would only append. Two parts of it can't be done by the reader.

| Part | Verdict |
|---|---|
| A dictionary's codes | Not built. Copies' dictionaries may differ once one is short of memory, and a purge watches which codes are given out. Each copy would have to check the reader's codes, which is the look-up again. |
| The packed row | Not built. A layout follows the ranges that one copy's tail has seen. Packing is 50 ns of 800. |
| **Each distinct text once in a write** | Kept. Five of harrow's six text fields then need 40 look-ups a write in place of 650. |
| **UUIDs as numbers** | Kept |
| **Provenances read in place** | Kept. It needed no new format. |

An event went from 103 bytes to 62. The reader gains nothing: finding a text's code costs it about what the shorter encoding saves.

## What each step gained

These are profiles of `harrow` on three nodes of 2 cores, with 75,000 events/s and 1,000 requests/s, in ns for an event and a copy. Each is one run.
The first had 45,000 borrowers with tails and the second 150,000, which costs the second more cache misses.

| | With the filters only | With all steps |
|---|---|---|
| Decoding | 165 | 70 |
| Looking for rivals | 275 | 100 |
| Dictionaries | 235 | 145 |
| Keys and ids | 65 | 35 |
| Packing and appending | 345 | 360 |
| The rest | 115 | 110 |
| **All** | **1,200** | **820** |
| **µs for a request's 7.5 events on three copies** | **27** | **18** |

`RowsBenchmark` has writes of 75 rows, and a large dictionary that is still growing. In three pairs on busy cores, an append took 989, 905 and 1,040 ns with the filters only, and 811, 711 and 852 with all steps.

On a quiet machine at 20,000 requests/s, `d0f488d9` spent 20 µs a request on applying and 19 on Kafka. That includes the backfill's rows and the decisions.
With 30,000 events/s on `standard`, a topic with a partitioner of its own cost the nodes 20.5 CPU-seconds, and one with Furrow's 17.9, in one run each on busy cores.

JSON lines that are written over HTTP now go through the same `FlatJson` as records, for as long as each line is flat. That took a row from 2,100-2,450 ns to 1,200-1,400, over two runs each.

## What did not help

- **Not hashing a plain source's key.** The profile gave that call 8% of the reader's own work. It kept them without the hash, so the cost is the first touch of the record or the allocation. It was taken out again.
- **Fetching more ahead.** An append now covers four slots of the index in place of two, and both ends of the row. `RowsBenchmark` gave 515 and 676 ns before, and 582 and 625 after, so no gain shows.
  Its index is small, and the change stayed for the misses that the cluster's profile showed in `hasKey`.

## The node's own copy of the catalog

`FedCatalog` encoded and deflated the whole catalog after each change. It now keeps it in parts, by kind, and uses the bytes of unchanged parts again. A base with a list of differences was not built,
since the base would keep what a purge has removed. In the first 25 to 30 s after a restart, that thread went from 1.5 CPU-seconds a node to 0.4.

## What is left

| µs a request | Now | Floor | What stands between |
|---|---|---|---|
| Applying | 18 | 2.7 | Six cache misses a row: the index, the entity, its chunk, the filter, and two for a large dictionary. A head in the index's slot would save one. |
| Reading | 24 at this rate, about 4 of it for each fetch | 6.5 | Kafka's client takes a third, with an object and two buffers for each record. Parsing and building take 10, spread over twenty methods. |
| Small writes | About 7 µs for each write and copy | | A write of 6 rows takes 11 µs, against 12 before. That matters once many readers each feed many shards. Appending the writes of one log entry as one would share it. |
| Late rows' look-ups | About 4.5 | | Two page faults of 10 µs for each run that is asked, on every copy. They now go in the order of the files, which was not measured. Batched direct reads [were no cheaper](events-and-upkeep.md#late-rows-again). |
| Spills | 3.5 | 1 | A third is opening and syncing the file, and a sixth is growing its buffer. |
