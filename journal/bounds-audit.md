# The bounds of what 0.4.0 and 0.5.0 added

An engineer (a model) went through the routes, decoders and jobs that are new since f3a394f8. Each should take bounded memory, run on a worker, end with its caller, and count for a team.

The trials had three nodes with heaps of 384 MiB, each told that it had four cores. A second team scored and wrote five times a second, and rolled back during each trial of a route.
*Held* means that no node died and that team lost nothing. The machine had four to eight times more work than cores, so times say little, and large calls were often refused as stale.

Each trial that found a bug was repeated after its fix, except those of 1086 and 1088, which have only their tests. All then held, but for what 1080 says is left.

## Routes

| What | Its bound | Ran | Result |
|---|---|---|---|
| Parts: `entities`, `via`, `ago` | 64; texts of a 512th of the heap; a room | 1 and 64 parts of 720 kB, up to 60 and 30 at once | [1080](bugs/1080-texts-of-many-parts-kill-nodes.md) |
| Feast lookup | 1,000 entities, 10,000 features; the answers' room | 1,000 by 90, 19 by 5,000, 1,000 by 720 kB and none by 50,000; 60 at once | The last: [1081](bugs/1081-feast-lookup-stops-writes.md) |
| Inference, feature service | The same, and 32 KiB a row | 1,000 rows, 60 at once; with 400 inputs; one row of 1 MB, or of 72,000 inputs | [1082](bugs/1082-other-protocols-log-huge-inputs.md) |
| Feast push | 4 MiB; the rooms for values and rows | 1,000 to 9,000 rows of 200 fields, 1 and 24 at once | Held |
| Score sets | 16,384 keys; an eighth of the heap; slices | 16,384 keys of 2,000 features, 30 at once; 600,000 keys; 90 pages of a small table's keys | Held |
| Reasons | 100 codes | 100 codes of 5,000 features: 90 scores at once, and 12 sets whose callers left | Held, and the work stopped |
| `newest` | 1,000 events, 1,000 aggregates | 250 of 1,000, on 12 keys of 5,000 events, 36 at once | [1083](bugs/1083-newest-rows-of-busy-keys-kill-nodes.md) |
| Percentiles, approximate aggregates | A fold's allowance | 250 of each of three kinds, likewise | Held |
| Distribution | 31 days; one for a team | 16 kB texts, 40 at once | [1087](bugs/1087-distributions-share-two-turns.md) |
| Rejects: list, replay, discard | 10,000; pages; one for a team | 30,000 small and 36 of 1 to 8 MB; 12 of each at once | [1084](bugs/1084-rejects-calls-take-no-turns.md) |
| Searches of decisions and disclosures | The answers' room; 3 s a page | 10,000, 30 at once. The log of disclosures was empty. | Held, but for 1082 |
| Erasures | Administrators | 1,000 on 24 connections, of which 71 got 503, unwatched; 60 lists of all | The lists held |
| Monitors: apply, list, metrics | The catalog's budget | 600 and 5,600; 60 lists | [1088](bugs/1088-monitors-outgrow-the-catalogs-budget.md). The apply of 5,000 cost 11 of 55 writes. |
| Split | Administrators; 1 MiB a copy | From 1,024 toward 16,384 | [1086](bugs/1086-split-past-the-heap.md) |
| Archive: set, scrub | Administrators | Only read | Nothing keeps several scrubs from running at once |
| Sign-on's keys | 1 MiB, 5 s, one fetch at a time | Only read | Bounded |

## Decoders

| What | Its bound | Ran | Result |
|---|---|---|---|
| Avro records | 8 MiB; 64 levels; skips by length | A list of 2^60 nulls, one of 8 M numbers, a scale of two billion | Held |
| Schemas | 4 MiB each; 200 imports; a 128th of the heap | 100 of 1,000 fields, and of 10,000, in Avro | [1085](bugs/1085-kept-schemas-kill-readers.md) |
| Packed batches, bad JSON | 8 MiB a record | The rejects above, gzipped | Held |
| Protobuf's values and schemas | [781](bugs/781-protobuf-record-kills-readers.md) | Only read | Bounded, but for 1085 |

## Jobs

| What | Its bound | Ran | After a crash |
|---|---|---|---|
| Monitors | Four at once, one for a team; ten minutes | 5,600 due each second: held | Backs off, and `status` says so |
| Backfill, upkeep | A thread for two cores | 750 large aggregates, and 250 with `newest`: held | Pauses: [1290](bugs/1290-crashed-jobs-end-the-next-node.md) |
| Purge | A thread for four cores | 929 erasures among 100,000 events, asked six times at once: held | Pauses: [1290](bugs/1290-crashed-jobs-end-the-next-node.md) |
| A topic's reader | Its decoders' | As above | Pauses, once the node that crashed is back |
| Horizons, the annex, the survey of posts, old rejects, the archive's sweep and scrub | One at a time, for old rejects one a table; most on a virtual thread | Only read | Pauses: [1290](bugs/1290-crashed-jobs-end-the-next-node.md) |

## A second pass

These had three nodes of 384 MiB and 246 MB of rows, but no second team. *Held* means only that no node died.

| What | Its bound | Ran | Result |
|---|---|---|---|
| Many topics at once | A third of the heap | 30 tables, each 53 MB behind, on one node | [1292](bugs/1292-many-backlogs-fill-the-heap.md) |
| Protobuf's imports | 4 MiB together | 200 of 0.9 MB, in a decoder alone | [1293](bugs/1293-protobuf-imports-fill-the-heap.md) |
| Gate runs | 16 MiB; two at once, one for a team | 230,000 rows of 200 features, six at once, of which five got 429 | Held |
| Continuous backup, to a folder | A scratch file; two uploads | While the rows were written | Held |
| Backups, the archive's scrub | Administrators; no limit at once | 30 of each at once, and one download | Held |
| Restore and its confirmation | A 256th of the heap ahead, for each shard | From the folder and from the archive, onto one node | Held |
| Sign-on's tokens | One thread, 4,096 waiting, 16 MiB kept | Only read | Bounded |
| `upgrade finish` | One command | Only its route was read | Bounded |

## Not done

- The jobs, other than monitors, count for the cluster and not for a team.
- The decisions that wait to be stored have a budget for each shard, and none for a team. Inference calls with rows of 1 MB once cost another team 2 of 41 scores. With rows of 32 KiB that did not recur.
- **Neither read nor run:** the archive's uploads of old runs and its cache, S3, withdrawals, canaries, policies, certificates, composite keys, nested JSON, and the store's side of change feeds.
  Slow callers were not tried, nor many tables that meet records of megabytes at once.
