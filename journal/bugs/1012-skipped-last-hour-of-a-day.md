# A week in Greenland had eight days

**Found by** `LoadedTwinTest`, at seeds 230 and 1696. The fix of [732](732-london-week-has-six-days.md) had missed it, and no release had that.

**How it showed.** Nuuk's clocks skip from 23:00 to midnight. A hopping week that ended there had eight days, and an `ago` into the skipped hour read the next day.

**Cause.** A hop rounded from the window's last instant and not its end, and a skipped time went to the first one after it.

**Fix.** A hop rounds from the end, and a skipped time stays on its own day.

**Tests.** `LoadedTwinTest` now often picks that zone. `LocalDaysTest` checks every zone's changes from 2011 to 2027, and found a step back of a microsecond at the day that Tokelau skipped.

**Cost.** None.
