# The catalog filled up on day 308

Every node kept every load, gate result and audit entry on its heap, and refused changes at a sixteenth of it. Each step of a load
copied the map of all loads, and sorted its table's own several times.

`CatalogBenchmark` plays Harrow's nights into a real registry: 180 loads of 20 files each, and 3,000 versions a year of 200 weights,
each with two runs of four checks and a promotion. Its times are one thread's CPU, from one run each on a busy machine.

| | Before, 183 nights | After, 183 nights | After, 1,830 nights |
|---|---|---|---|
| A load's four commands, over the last 61 nights | 7,240 µs (1,242 in the first 61) | 86 µs | 79 µs |
| Size, as the budget counts it | 154 MiB | 27 MiB | 155 MiB |
| Heap of a node | 290 MiB | | 169 MiB |
| Heap of a registry member | 575 MiB | | 262 MiB |
| Image | 38 MiB, encoded in 4.2 s | | 53 MiB in 2.6 s |
| In the shards | | | 360 MiB before base64, in 14,322 pages |

## Where old records go

| Option | Five years | Verdict |
|---|---|---|
| Compressed on the heap | The pages above: 360 MiB more, in every snapshot too. Files' digests don't compress. | Over the target |
| A file beside each member's log | Not built. It needs its own repair, transfer and backup. | Too much code |
| One row for each record in a system table | Not built. A page of the audit log would be hundreds of look-ups. | |
| Pages by digest in a system table, as models' files are kept | Above | Chosen: replication, scrubs and backups have it already |
| Manifests in the annex too | About 40 MiB less, by estimate | Rejected: any earlier holder is a rollback's target, and the gate compares a version with all its twins |

A page is stored, is confirmed by every member of its shard, and only then is named by the entry that drops its records. A majority would
not do: the last disk of three could then have the entry and lack the page. A moved result keeps what the rules read, such as the 300
characters of a failure that a refusal quotes. A moved load keeps its report's counts if it met a stream, for the `mismatch` check.

Examples of new loads are rows of another system table, one each, so that an erasure can find them. Those of release 0.3.0's loads
move to the annex inside their reports, where an erasure will have to rewrite the pages.

## What a load costs

`ChunkedList` shares all but one chunk of 512. A library's persistent tree takes a node for each element, in each of four lists.

`LoadIndexBenchmark` gives the stores' index for a load's three steps, in its third round:

| Year | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Made anew, as before | 117 µs | 385 | 676 | 1,124 | 1,525 |
| Extended | 11 µs | 20 | 25 | 27 | 34 |

The earlier rounds had 110 and 129 µs for the fifth year. It still copies flat arrays, since scores read them, and a patch, an import,
a revert or a load of an old range still makes it anew. The first read after a publication also works out its table's coverage from
all its loads: 16 µs at first and 616 µs after five years, once on each node. Neither is flat.

## The image

Smile would have shortened it with no code of ours. It was not tried, since users' text may hold a lone surrogate, which JSON
escapes and UTF-8 can't hold. So it is JSON, with annexed loads in binary and manifests' repeated entries as numbers.

## Wrong guesses

- **That sharing manifests would do.** A member has two catalogs, and took 303 MiB. Sharing all larger records gave 262. Annexed loads and
  results are left out, since half a million weak references would lengthen collections.
- **That a node could still be sent the image.** Three nodes that were restored with five years were not ready after 90 s, and their leader
  gave way because it heard no heartbeats while the 53 MiB were due on their lane. A member now starts from its own registry's catalog,
  and another node fetches parts on the bulk lane.
- **That a member could do both at once.** It decoded the catalog twice, and started in 14 to 22 s on shared cores. It now waits for its own, and took
  11.9 to 13.3 s, but on nine quiet cores, so the two don't compare. For those runs the benchmark's image was dated eight years back and put in a backup.
  Restoring it takes about 90 s, since every record goes through the log as JSON.

## What still grows

Loads' states, manifests, results' verdicts and alias moves: 30 MiB a year as the budget counts. Gaps, tokens and shards' epochs stay too,
and the benchmark has none of them. Its heap leaves out the stores' load index, about 30 MiB by estimate.
