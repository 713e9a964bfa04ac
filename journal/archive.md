# The archive

## The problem

A lender keeps 25 months. At Harrow that was 2.9 PB of NVMe, of which scores read the last 30 days. The rest had to go to an object store without
changing an answer, and without a score, a write or a rollback ever waiting for it.

## Who may delete an object

| Option | Why not, or why |
|---|---|
| An `Archived(file)` entry in the shard's log, and condemning in the registry | Runs are not in the log (see [shared files](shared-files.md)), so this would have added the protocol that was left out there. The registry would hold a million names, and a restored cluster has another registry. |
| Deleting what no node has reported for some days | Safe only by timing: a paused collector, or a node that was away, loses data. |
| **Roots and marks in the object store itself** | Chosen. A holder writes its root and then looks for marks; a collector writes its mark and then reads roots. It needs only a store that lists what was put, and it serves stores, restore points and restored clusters alike. |

Objects are `files/SHA/CLUSTER.UUID`. With the SHA-256 alone as the name, a late delete hits a new upload; copies do write the same bytes days apart. The price is one listing for each
file that a node opens. Roots and manifests name only the SHA-256, so mending an object changes neither.

`verify/models/archive.py` needs all seven of its rules. Writing it showed a hole in my first code: the leader released an old root once every copy had *written* a newer one, but a
copy that inherits a condemned object is safe only once it has uploaded that anew. So a root now gets a confirmation.

The first fault run found what the model had no reason to: the collector read the roots and then listed the objects, so it condemned every upload that came between. That is safe, but 7,121 files were uploaded
again. It now lists first.

Leases have no roots. A lender's root stays until every copy, the borrower too, has one from later. A backup to a folder relies on the two days' grace, and fails loudly beyond it.

## Reads that reach all history

| Path | What was done |
|---|---|
| A view's latest row, and presence | Carried rows, below |
| Settling a late event | It stays a correction, which is always safe |
| Counting rows hidden by a patch | Patches stay, below |
| The audit | The manifest has each file's digest, in 16 parts so that four doublings need no read. My first plan, to digest again after each split, would have read every small run six times. |
| Summaries, after a view with a longer window is added | Its aggregates are left out until its runs are back |
| A change feed's look-up by id; a topic's deletions; the doubles of release 0.3.0 | The table stays whole. Each is a declared or stored fact. |
| An aggregate without a window | The source stays whole |

I did not carry totals forward. A late retraction, a redelivery or a patch of an archived event changes the total by an amount that only the archive knows, and a `min` can't be
taken apart at all. So a score would have to wait for the archive, or be wrong, or give other bits on a copy that still has the run. It could be done by refusing such writes, which nobody has asked for.

### Carried rows

My first design merged each entity's latest *visible* row into an ordinary run. That would have repeated the rules of visibility, which reverts change afterwards, and a run can't mix loads with the stream.
The chosen file is a plain copy of blocks, with a time from which it is complete. A read that ends after that time is exact whatever is visible, and any other goes to the archive. So
a wrong choice of that time costs calls and never an answer.

The model test found two such needless calls. A search that passed four retractions listed all older blocks. And a search that passed a hidden row compared its *narrowed*
time with the file's, and gave the file up. The cluster test found that a view's only load left, and was fetched back when the second came.

### Patches stay

At first archived patches were left out of the count of hidden rows, as "only a figure in a report", and the model test was relaxed to match. That was wrong: the figure is a writer's only warning
that a correction had no effect. A check of the promises under faults failed once in 730,090 checks: a retraction got no `hidden_rows`, 73 s after a patch of its row, which was eight days at that run's pace.
The record does not show that the patch's run had left the node, but the store's tests give the same miscount when it has.

| Option | Verdict |
|---|---|
| Read the patch from the archive | Applying the log would wait for the archive |
| Keep a filter of its identities | Not exact, and copies that still have the run would count differently |
| Keep the identities without the values | Exact and smaller, but another kind of file to repair, split and back up |
| Keep only standing patches of tables with a stream | Saves little, and the count would rest on how far back a log is replayed |
| Keep every run that has a patch | Chosen: it rests on one fact that never changes |

So patches take as much disk as without an archive, on every copy, for good. Small loads used to merge with patches, and one patched row would have kept ever more of them local.
Now patches merge only with each other, so a table with both has a second set of size tiers for reads to probe. Neither cost was measured.

## Which runs go

Runs of 64 days would have kept 33 to 97 days on disk for a 30-day window, so with an archive that merge waits 64 days, and a table with short windows never makes it. Nightly loads wait until sixteen
have merged. Otherwise a node would list 3 M files after 25 months, in place of 300,000. The decision log merged by size, differently on each copy; it now ends as one run for two days, which copies agree on.

## Measurements

The scripts are in [experiments/archive](../experiments/archive/README.md). All ran once, on a machine that was overloaded by other work, so counts are good and times are rough.

**400 days** of one copy, in one process: 50 borrowers with `harrow`'s events, 20 nightly loads and made-up decisions, and the store's sizes scaled down to match.

| | Aim | Found |
|---|---|---|
| The disk's mean over days 45-60, and 385-400 | Under 10% more | 49.4 and 49.6 MB, so 0.5% more. It swings from 45 to 55. |
| In the archive at the end | | 574 MB, in 858 files |
| Reads of the archive, by each day's features of a known and an unknown key, loads and upkeep | 0 | 0 |
| 200 features as of a year ago, with nothing cached and the archive 20 ms away | Under 1 s | 286 ms, and the same bits |
| Opening the store | | 27-225 ms |

**100 days** of three nodes with 200 borrowers, and SeaweedFS 20 ms away. Every trial began with empty caches. "Local" is a backup of that cluster, restored without an archive.

| | Archived | Local |
|---|---|---|
| A score as of 67 days ago | 196 ms, 10 reads | |
| Explaining a decision of that day, which reproduces | 361 ms, 7 reads | |
| A training set of 200 rows, one for each borrower | 8.5 s, 2,116 reads | 3.0 s |
| One of 50,000 rows | 38.5 s, 11,414 reads of 740 MB | 7.0 s |

The sets had the same SHA-256 both ways, but **their rate missed the aim of a half**, at 35% and 18%. Nearly every read was of one chunk, and the look-ahead skipped an entity whose
record had come with its neighbour's blocks. It now asks for all of an entity's blocks in a file at once, up to 1 MiB.
That saved only a tenth of the reads, and where the rest come from is not known. On cores of their own the sets then took 5.4 s against 2.5, and 24.7 s against 6.2: **46% and 25%**. The local rate is that of 200 borrowers in memory.

Each of a shard's copies takes some of a set's rows, so all three fetch the same bytes. Sending an entity's rows to one copy would save up to two thirds.

With the archive cut off from before they started, those nodes ran the main job at 500 requests/s for 90 s, with no miss and no read of it. The benchmark's check of the answers had not ended 75 s later, when the trial was stopped.

The main job with an archive against without was [measured later](third-round.md#with-an-archive). Not measured: a training set's memory, which the number of calls under way bounds.

## Fault runs

One of three runs with `--archive` passed. All had seed 11, three nodes, and rounds of two seconds.

| Run | Outcome |
|---|---|
| Nine faults, on cores of its own | The cluster recovered from each. The last check, a scrub, never answered in time, and the run was cut off before its history was checked. On the same disks `furrow archive scrub` took 63 s, and found all 8,054 files sound. The check now has two minutes. |
| The same, at a load average of 150 | No wrong answer and no lost write, but 333 findings of availability and 3 of recovery. After the sixth fault, an old disk, the node was still warming up two minutes later. Its thread yields, and it scans the last day, which at that pace is thousands of archived files. |
| The first six of those kinds, on cores of its own | Passed |

Seed 51, with nine faults and four nodes, restarts nodes one by one ten times, so it runs for months of rounds. Its tiny loads count as large, and a node came to have 13,000 files. Neither run below had a wrong answer.

| Run | Findings | Changes |
|---|---|---|
| Cut off at 20 minutes, and checked afterwards | Promotions were refused for three minutes, with "1 MB to go". A node was still warming up after two. Nightly runs did not answer. | A promotion waits for one fetch of each copy, and not for an instant at which none lacks anything. The warm-up's search has a deadline. Carrying, where the archive's threads were in nearly every sample, tries one run before all. The checker spent 56% of its four minutes in sorting the history again. |
| With those, 12 minutes | The last scrub did not succeed in two minutes. No node logged a lost file. | It no longer queues behind the pass that sheds. |

The changes were not tried apart. A third run was ended by mistake after six minutes, with no verdict.

## What erasure needs

Settled before the format was fixed. None of it needs another format.

- **A key is in few objects.** Files are cut by hash, so it is in one segment of each run, that segment's checkpoints, and the table's carried rows, which are local.
  Digests are kept for each file, so one file can be replaced alone. `Segments.bringBack`, a rewrite and `Archiver.shed` do that today for a whole run.
- **Objects have no dictionaries**, only codes. A text that only the erased key had is purged by overwriting its entry in each copy's dictionary, keeping the code, with no object rewritten.
  Whether another entity has it is best kept in the dictionary: the first entity's hash, until a second uses it. Entries from before that can only be decided by reading the table, which a purge nearly does anyway:
  31 keys in a shard touch half the files of a run of 45. `FileSet.Codes` digests dictionaries, so all copies must overwrite alike.
- **Old objects go by themselves.** A replaced file leaves the stores' roots within three rounds, the restore points' with the window, and the archive three days later. With 14 days that leaves 12 of the 30 for rewriting.
  The roots of another cluster under the same URL keep it, so an erasure is not complete while there are any. A bucket's own versions are the operator's.
- **The cache** has archived bytes on the node's disk. `ChunkFile.forget` hides a file's chunks, but leaves the bytes until they are overwritten or the node starts.
- `Carrier` copies entities from the last carried rows, and must skip erased ones.
