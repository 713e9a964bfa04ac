# Retention

A table with `retention` must lose its old rows, and every read must still give its original value or 410. Refusing by the window's start is
easy. The work was in the reads that name no window: a stored view's latest row, and whether an entity is known at all.

## The horizon

| Option | Why not |
|---|---|
| The read's time less the period, uncommitted | A longer period would bring back half-deleted rows, and a leap of the clocks would take everything at once. |
| Committed daily, to now less the period | One mistaken `confirm-time` still takes years. |
| **Committed in steps, counted from the step before, at most two steps at a time** | Chosen. A leap costs nothing for one step (8 days at `800d`). Rows outlive the period by up to two steps. |

An apply that shortens the period moves the horizon at once, because a plan can show that instant, and is refused while the clocks are in dispute.
The horizon also stops at what a holder needs, which matters only for a batch source whose loads are late.

An aggregated view stores nothing, so `retention` there is refused. Taking it would refuse reads and delete nothing.

## What stays of an entity

A view must keep each entity's last earlier row. But that row can later be retracted or replaced, and the right answer is then a row that has gone.

| Option | Why not |
|---|---|
| Refuse every write before the horizon | A first import, and a change feed's snapshot, are full of old rows. Copies would also have to agree on the horizon of each entry. |
| Work out at each read which rows may have gone | It must assume that any row that was ever visible was the one kept. A bad load that is reverted after a minute would refuse live scores for good. |
| **Note what really went, for each entity, before removing it** | Chosen. A read looks at the note last, so a poor choice of what to keep costs a 410 and never a value. |

The same note keeps `unknown_entity` right for a source. Without it, every replay of a new applicant's decision would be gone at the next step, since nothing
could tell "never seen" from "expired". The price is that keys stay, with four times each.

What a copy keeps before the horizon depends on which purges it ran, so the audit starts at the horizon of its last one.

## What the comparison found

`ExpiredTopicsTest` plays deletions, returns, replays and loads into two copies, of which one keeps everything. It found three wrong guesses in its first eight seeds.

| Guess | What happened | Now |
|---|---|---|
| A change feed's notes can go once both their times are old | A replayed reject was no longer overtaken, and retracted a recent event | They stay: ids, times and offsets |
| Rows under the kept one can't affect a later deletion | A record with an old date and a new timestamp ordered a deletion in its partition; without it a deleted entity had values | A deletion that was written before an expired row was accepted makes the read gone |
| A visible event has been visible since it was accepted | A load had hidden it until its revert | The note counts from the last such revert |

One difference remains by rule: an event counts towards `unknown_entity` as it stood when it was purged, whatever loads come and go over it later.

A review found two more. A purge noted an erased key as dormant if the horizon had passed its erasure, so the key stayed in a file for ever; erased rows now get no note.
And the search for whether an entity is known stopped at the first table whose answer was gone; it now tries the others first.

## Removing the bytes

Retention rides on the [purge](../docs/internals/purge.md) of erasures, which already reaches summaries, dictionaries, logs and the archive. A source's file that is wholly
old is dropped without being rewritten, though its directory is read once for the notes. Nothing here was timed beyond tests of a few thousand rows.
