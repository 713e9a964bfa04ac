# Decisions that outlive their process

## Problem

An answer left about 200 ms before its record was stored. One kill of a node with four callers lost 40 decisions whose ids they held. A lender must keep them all,
and `durable`, which waits for the write, costs 20 ms of a budget of 15.

## Options

| Option | Verdict |
|---|---|
| Make `durable` the default | p50 goes from 1.0 to 20.2 ms. |
| A `write` call for each decision | It survives a kill, but is a system call under the file's lock, and the kernel may hold it back behind other dirty pages. Not built. |
| A file in `/dev/shm` | It never meets a disk. But a container's restart empties it, so does a reboot after the kill, and it lies outside the folder that purges and operators know. Not built. |
| A second process that holds shared memory | A container's stop, or the kill of a control group, takes both. Not built. |
| **Mapped files in the data folder** | Chosen. |

## A mapped page is not always writable

When Linux writes a dirty page back, it takes away the right to write it. The next store faults, and the fault updates the file's times in the file system's journal, which may be waiting for the disk.
It is worse in a JVM: a thread that faults in Java code reaches no safepoint, so the next collection stops every other thread until it is back.

Our first plan was one fixed file, zeroed by a background thread just before each use. A program in C tried three ways. Each made 2,850,816 writes of 256 bytes in 200 s, on ext4, beside builds and a
writer that synced 256 MB at a time:

| File | Writes that faulted | The worst |
|---|---|---|
| Fixed | 5,955 | 0.19 ms |
| Fixed, and zeroed before each pass | 3,239 | 0.16 ms |
| Replaced every 10 s | 12 | 0.16 ms |

Zeroing helps little, since a write-back protects the pages that are in use too. But the periodic write-back only takes files that have been dirty for 30 s, so a young file is left alone.
None of these faults met a slow journal, so the table shows how often one could, and not what it would cost.

**What stays.** A `sync` of the whole file system, or more dirty pages than `vm.dirty_background_ratio` allows, writes young files back too. A loop can then fault once for each sixteen decisions, until that sheet is used up.
That proved common, so [the keeper now takes most of those faults](score-waits.md#the-spool).

## The design

- A **sheet** is a file of 2 MiB. A thread claims 16 KiB of the open one at a time, with one atomic update, and copies records there under the lock that only it and the log's writer take.
- The keeper thread creates, zeroes and deletes sheets. It zeroes by reading `/dev/zero` into the mapping, so the faults happen in the kernel, and a full disk gives an error where a store would give `SIGBUS`.
- A full sheet is zeroed once the shards have all that it holds. We first meant to keep it until then, but one shard that is down has an entry in every sheet. So after 500 ms that shard's entries move to a small file.
- With no sheet ready, the score gets 429. Answering without the copy would bring the loss back just when a node is sick.
- The next start sends all that it finds, without what has been erased. Some of it is stored already. A decision's row has an identity, so the log lists it once, as with any retried write.
- A purge drains the spool, as it does the unstored decisions.

The audit log still gets `unclean_stop` after every kill. The machine's boot id would tell a kill from a power cut, but not from a snapshot of the disk that is put back, and a false "nothing was lost" is worse than a needless doubt.

## Cost

`IntakeBenchmark`: eight threads log 40,000 decisions a second for 12 s, with and without the spool in turn. The machine, a 32-core Xeon, was overloaded by builds, which is what the tails show. In ns for each decision:

| Run | p50 without | p50 with | p99 without | p99 with | The keeper's CPU |
|---|---|---|---|---|---|
| 1 | 726 | 976 | 15,051 | 14,947 | 207 |
| 2 | 637 | 974 | 9,114 | 12,465 | 210 |
| 3 | 630 | 935 | 6,671 | 11,670 | 165 |
| 4 | 631 | 980 | 6,783 | 13,467 | 174 |

That is about 0.5 µs in all, of a request's 160. The spool then took 4 to 32 MiB of page cache, by the size of the heap. Under a shortage of memory its pages were dropped, so [it is now smaller, and locked](one-pass.md#the-decisions-spool).

**Tests.** `SpoolTest`, `LostDecisionsTest` and `PurgedRequestsTest.soAreThoseThatAKillLeftOnIt`.
