# Settling identities when rows are written

## The problem

Every read worked out anew which version of each identity wins. With 1% of events delivered twice, nearly every day's block lost a
row, so it was not whole and its checkpoint was useless. One late row stretched a block over days, and made it overlap all the others.

## The choice

A flush looks each doubtful row up once, and writes every version into a block of its role: main, echo, superseded or correction
([Runs](../docs/internals/runs.md#settling-identities)). `RunsBenchmark`, on a shared machine:

| To find 30 days of | Before | After |
|---|---|---|
| An ordinary borrower, three days deep | 65 µs, and 2,148 rows left to fold | 11-12 µs, and 25 rows |
| The hot borrower | 41 ms, and 1.25 M rows (one run) | 0.18-0.57 ms, and 1,500 rows |

| Option | Verdict |
|---|---|
| Look up at the flush | Chosen. 10.4 M events made 177,000 look-ups, one for each 58, and they were a sixth of a flush's CPU with the data cached. |
| At the first merge | Not built. It takes the same look-ups, and until then each of a borrower's requests repeats them. |
| At the closing | Not built. It would share look-ups among a borrower's late rows, but that borrower is scored 43 times meanwhile. |
| Drop echoes | No. History, digests and acceptance times have to stay exact. |
| Mask the older row, as before | Only for real corrections. It is the older block that has the checkpoint. |

A replay of old events would make a look-up for each row, so an open run may make one for eight rows, and leaves the rest unsettled.

Those figures were with the data cached. From disk, look-ups were half of a flush, until open runs got a [filter](ingest-cost.md#look-ups).

## The hot borrower

Its memory table holds up to 65,000 rows, 4% of them late or repeated. So each 256 rows are settled there, by the thread that applies
the log. That thread never waits for the disk: a row whose past is not cached counts as a correction, and is tried again with the next batch.
This replaced a set of fingerprints that took 24 bytes a row. The newest 300 rows are still compared at each read, and there an echo
gives way to its original, so that the original's block stays whole.

## What nearly went wrong

- Versions from one instant were ordered by their blocks' places, and roles scatter them. Only the repeats at the end of an identity's
  versions become echoes, and ties go by role.
- A read that sees echoes must also see superseded rows, or an echo outlives the retraction of its row.
- A memory table that has just been made has no acceptance times, and passed for an earlier part. Only runs count as earlier.

## Limits

- One event dated far ahead makes every later row doubtful, so flushes spend their whole allowance and leave rows to later merges.
- A correction masks the original's block until their runs merge. Across two 64-day runs they never do.
- Corrections have no checkpoints, so a stream that corrects everything reads slowly. A load is the way to do that.
