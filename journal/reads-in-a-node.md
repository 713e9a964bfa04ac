# Reads in a node

[Cheaper reads](read-speed.md) left a request at 89 µs in a node, two to three times what the same code cost in a loop. All but the
filters and folds was chains of cache misses that waited on each other. This entry was written afterwards, from the commits. **The
separate gain of each change was not recorded;** [the figures](baseline.md#against-the-targets-with-the-data-in-memory) have their sum.

| Problem | Change | Commit |
|---|---|---|
| Each segment's index line, record, blocks and checkpoint pages were fetched in turn. | `Prefetcher` and `Lookahead` touch them all first, so that the misses overlap. The same serves [reads from disk](cold-reads.md). | `0b7df3f` |
| A window read checkpoint pages that also held other windows' measures. | A page is for one length of window. A measure that several lengths need is stored for each, which costs disk. | `0b7df3f` |
| Until they are compiled, the vector kernels allocate for every operation, enough to sink a node that starts under load. | `Rehearsal` runs them on made-up rows, and folds keep to ordinary loops until then. | `0b7df3f` |
| The block where a window starts was folded for every request, though its share changes only when the start passes a row. | `Remembered` keeps that share for borrowers who are scored often. | `59cb866` |
| At 30,000 events a second, every read of one borrower folded 36,000 unflushed rows. | Its blocks in memory are remembered too. | `3644a58` |

## Generated code lost

[`GeneratedPlans`](../experiments/read-speed) runs the part of a fold that generated code could speed up, its gates and counts, over 60
plans. A round is the 133,000 requests that a node gets in ten seconds. Three alternate runs, on four cores of a busy machine:

| Rows in a batch | Plans | First round, ns | Third | Twelfth | The compilers' time |
|---|---|---|---|---|---|
| 64 | Interpreted | 357-382 | 257-284 | 262-283 | 0.05-0.07 s |
| | Generated | 1,819-2,085 | 736-872 | 175-191 | 2.5-3.2 s |
| 512 | Interpreted | 1,356-1,533 | 1,238-1,306 | 1,258-1,399 | 0.07-0.11 s |
| | Generated | 7,402-8,857 | 1,618-1,684 | 576-599 | 2.4-3.2 s |

Once warm, generated code saves 0.1 to 0.8 µs a batch. But each plan warms up apart, so it is slower for the first 30 to 70 s of a node
or of a new model, which is when a node can least afford it. Plans stay interpreted.
