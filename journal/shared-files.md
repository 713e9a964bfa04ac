# Files that copies share

## The problem

Each of three copies wrote its own summaries, now four or five a day. In `harrow` with 1,000 borrowers the upkeep rose from 59 to 92 µs a
request with that. And no two copies had a file in common, so an archive would have had to keep one set for each.

In one process, a borrower's day cost one copy 1,010 µs for summaries, 171 for checkpoints, and 359 for flushes and merges
(`experiments/summaries`). At 86 requests a day and three copies, that is 35, 6 and 13 µs a request.

## The options

| Option | Verdict |
|---|---|
| One builder for everything. The log has `Freeze` and a numbered `Install`, and a second copy compares digests of the rows. | Not built. The digest costs about as much a row as the merge that it checks, and is needed of both sides. Sending 35 bytes twice comes on top. By that reckoning it is dearer than merging three times. |
| Every copy builds everything, equal to the byte | Ships nothing, but saves nothing on summaries, and one stray byte would leave copies apart for good. |
| **Summaries are built once and shipped. Runs are built by all, nearly always equal, and shipped where they are not.** | Chosen. |

Two copies that reach the same SHA-256 by themselves have checked each other better than any digest could. Yet nothing depends on
that: where the bytes differ, a copy fetches the commonest version, and compares its rows with its own.

Nothing goes through the log, and the list has no number. A swap changes no row, so copies need not make it at the same position.
That also removes the hard cases of `Install`: an epoch that ends before its cut, and a recovery that undoes one whose inputs are gone.
A run is named by its table, loads, acceptance times and number of rows, and is agreed when a majority lists the same files for that.

- An **archive** uploads agreed runs under their SHA-256, and any copy that can read their codes may then let its own go. A restore point
  still needs one copy's dictionaries, young runs and unagreed runs.
- A **split** needs no agreement, since each copy's children share that copy's files. Children have other ids, so other periods; a run counts in
  the period in which it ends.
- An **erasure** rewrites a run on each copy. The result has fewer rows, so it is never compared with, or replaced by, the old one. An offer
  of summaries carries its builder's count of streamed rows for the same reason, but none of loaded rows.

## What equal bytes took

| Differed | Now |
|---|---|
| When a copy flushed | At the end of a round, which follows from the shard's id. A node's option would have let copies disagree. |
| Which runs merged | Periods end at fixed instants, not when enough has arrived. |
| A random id in each footer | It is a hash of the file. Names stay random. |
| Dictionaries, after a restart | Which values had been seen again was forgotten, and merges saved codes ahead of the log. Both are now saved as of the saved entry. |
| Dictionaries, after an abandoned load | A copy that lagged skipped its rows. It now still learns their texts. |
| A merge gave late codes to old texts | Removed. It depended on when the merge ran. |
| A day's block was copied whole although late rows of that day lay in a block two places before it | Found by the seeded test. |

We turned down dictionaries that grow only by agreement: a new table's texts, and all of a first load's, would be stored spelt out.
So a node without memory for a dictionary, or one filled by an older release, may differ. It then shares nothing of that table.

An entity with over 512 rows in a block still comes out differently if one copy flushed by itself. That run is shipped.

## Tiers

CPU in µs for a borrower's day, in five processes side by side on a busy machine, with 250 borrowers and one run each.

| Periods, in days | Summaries | Checkpoints | Flushes and merges | One builder, three copies |
|---|---|---|---|---|
| 1, 4, 16, 64 | 1,296 | 240 | 521 | 3,579 |
| 1, 8, 64 | 1,408 | 237 | 573 | 3,838 |
| **2, 8, 64** | 1,379 | 224 | 506 | 3,569 |
| 2, 16, 64 | 1,412 | 200 | 468 | 3,416 |
| 4, 16, 64 | 1,492 | 181 | 452 | 3,391 |

They are within the noise, so bytes and reads decided. The first rewrites an event four times. The last leaves a quiet borrower about 12 runs in 30 days
by our count, where release 0.3.0 had about eight, and the chosen one has nine.

## What it gained

`harrow` with 1,000 borrowers on three nodes, one set-up each, an hour apart. The machine was far busier for the second, with a load of 35 to 65.

| | Before | After |
|---|---|---|
| Daily upkeep, µs a request | 92 | 89 |
| Bytes written for each event and copy | 122 | 163 |
| Bytes stored | 42.3 | 42.4 |

So no gain is shown. In a profile of two simulated days, building summaries was 19% of the upkeep, and fetching and checking them 6%, where two more
builds would have been 38%. Sending them runs on the network's threads, which that figure does not count.

The written bytes probably rose because shards now take turns at the merges of 8 and 64 days, so any two measured days have their share. Before, all
shards made the longer merges together, and the benchmark could miss them. We did not confirm that. The aims of 120 and 42 are both missed.

## Fixed costs of a round

In the profile of two simulated days, flushes, merges, summaries and the nightly check had about 3,600 samples.

| Fixed cost | Samples |
|---|---|
| Manifests of saves and flushes | 437, of which encoding is 136 and the rest is creating, syncing and renaming the file |
| Manifests of closings, and of merges | 73 and 48 |
| Flushing anything but users' streams | 204 |
| Planning merges | about 170 |
| Writing dictionaries, and listing the folder for old ones | 43 and 37 |

A closing now plans a table that has only loads just when its runs or loads have changed. With 500 such tables in one store, a closing
took 6.8 ms of CPU before and 4.0 after, in one run each on a busy machine. By the profile that is at most 5% of the upkeep. It was not measured in `harrow`.

We also tried deleting old dictionaries by name, and copying the encoded manifest less. A flush of that store took 6.3 ms before and 6.2 after
(medians of five, between 4 and 9), so neither was kept. Keeping each segment's encoded description could save about 3%, for memory, and was not built.
More needs fewer synced files: a manifest that is appended to, which is a new format.

## Wrong guesses, and what is left

- We expected rolling a summary forward to pay. Merging 30 days of checkpoints is only a fifth of one. The rest is flat: folding the rows
  near the windows' ends, copying and packing edges, and writing pages. It was not built.
- Checkpoints stay on every copy, since `read` and training need them. They are made when a run is written, not daily.
- In the benchmark's shards of 42 borrowers, about half of the upkeep is fixed costs: syncs, and manifests that list 60 views' loads.
  The nightly check spent a tenth of it on naming the same measures for each segment, which is fixed.
- The weekly audit decoded all history each time, and no benchmark charges it. It now remembers each run's digest until a restart.
- The aim of 8 µs a request is missed. One builder's summaries are 12, and three copies' checkpoints 6. Only longer rounds, or edges that
  are shared between summaries as packed bytes, would get near it.
- Background threads stay at nice 10. A thread can't leave `SCHED_IDLE` without privileges, and gets 0.3% of a busy core in it, so under
  lasting load summaries would expire just when they are needed. Writes are not paced beyond being 1 MiB at a time.
