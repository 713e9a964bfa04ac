# Purging erased keys

## The problem

An erasure hides rows at once, but their bytes are in a dozen kinds of file, on three copies and in the archive. `state: purged` must be true when it is shown, within 30 days,
and for under 5% of the CPU at 3,000 keys a month. [The manual](../docs/internals/purge.md) lists the places.

## Who decides

| Option | Verdict |
|---|---|
| Drop rows whenever runs merge | Old runs never merge again, and copies would differ for good, so the audit would be blind |
| An entry in each shard's log | Applying it can't wait hours for a rewrite, so it would only be a second way to announce an instant |
| **A batch with one instant in the catalog, and a mark in each manifest** | Chosen. What goes is a function of the catalog, so a late copy, a restored one and an old disk all end with the same rows. |

The audit could have left erased rows out of its digests. But those of runs are cached, and those of archived files are in the manifest, so it would have had to read the archive. It compares marks instead.

Some things can't go yet: a pending load's rows, which are counted at publication, a decision on the disk of a node that is down, a reject whose entity can't be read. My first plan let a purge finish
only the erasures before the first such one, so one bad record would have held up all later keys. Now a purge lists the erasures that it holds.

Unreadable rejects could expire by age, or go if they spell the key. Either can destroy another borrower's only record: `42` is also an amount. They hold the erasure until someone replays or discards them.

## Texts

| Option | Verdict |
|---|---|
| Keep each text's first entity in the dictionary | Costs every event a comparison, and says nothing of released data |
| Look only for the texts of the dropped rows | Misses the sibling of a split, and abandoned loads, which leave texts without rows. The list would also have to outlast a crash. |
| **Forget every text that no row has** | Chosen: no state, but a text that is really gone costs a scan of its table |

Blanking an entry would make copies diverge: if the text returned between their purges, one would give it a new code. They would then never share a file of that table again, and the archive would hold three of each.
So the hash stays, and the text gets its old code back. The price is that a guess can be tested.

A text may arrive during the scan. Clearing each entry's "seen again" bit sends its next use through the slow path, which notes it, so the fast path is unchanged.

## What failed

- Each node dropped its log as soon as its own stores were purged. A node that was down then had to copy whole stores, and that lease kept the log from the next purge for two minutes. Logs now go only when every node is ready.
- A finished backup's loans held a purge up for two minutes. Those from before a purge now lapse in 40 s.
- A check under faults found no erasure purged three minutes after the last fault. A former primary kept its log for the archive for five minutes, and a killed upload's draft stayed in a folder archive for a day.
  The state was true, but late. Both now go promptly.
- I had the point writer start afresh when a purge left the nodes. It gained nothing, since a chapter is pruned by its nominal end, and was removed.

## Cost

`experiments/archive/year` with 150 of `harrow`'s borrowers and 100 days: 146 MB local and 326 MB in a folder archive. One run, in one process, on a machine with a load average of 27.

| Purge | CPU-seconds | Written |
|---|---|---|
| A key with one row and a text of its own, so the source's 0.3 GB or so is searched | 0.36 | 1 MB |
| Each of four borrowers | 1.83-1.89 | 143-179 MB |

Taking one search off gives about 9 s for a GB, with checkpoints, the upload and its reading back, but no S3 client or TLS. An archived file's digest is corrected by the lost rows, not computed again; that was not measured apart.

The rest is multiplied. A week's 700 keys are 7.3 in each of 96 shards. They touch 16% of the 42 files of an eight-day run, and both files of two days' decisions. There are 4.3 purges a month.

| History | Rewritten a month, by three copies | Cores | Of 96 | Searching everything each time |
|---|---|---|---|---|
| 30 days: 33 TB of events, 6 of decisions | 150 TB | 0.5 | 0.5% | 0.2% |
| 25 months: 790 and 150 | 3,600 TB | 12 | 13% | 6% |

**The aim of 5% is met up to seven to nine months of history, and missed at 25.** A purge would then take four to five days on two threads a node, so 28 days in all. Not tried:

- One copy rewrites an archived file and the others adopt it: a third of the cost, but a protocol, and no second opinion on the only copy.
- Files of 512 MB for events and 128 MB for decisions: 3% by the same sums, for about 1 GB more heap on each node.
