# The advised week had eight days for half of each day

**Found by** a tester (a model). The first fix of [732](732-london-week-has-six-days.md) gave that advice.

**How it showed.** Over a batch source's rows dated at midnight, a count with `window: 7d12h` was 7 where it ended with a load.
With `ago`, at an earlier `event_time` and in training on imports, it was a plain 8 before noon.

**Cause.** A load leaves out its end, and a window left out its start. So plain `7d` had six midnights at a load's end and seven elsewhere, and no length was right at both.

**Fix.** A new feature's window ends with the last instant that is loaded, so plain `7d` has seven everywhere. That holds for any length: `6h` of hourly rows has six.
With a zone and a daily hop it ends at the last midnight, so a week and the same `ago 7d` don't overlap.

| Weighed | Why not |
|---|---|
| Include the start | A label at midnight then has eight. |
| Round a hop's start up | Most of the first day is cut off wherever rows come all day. |
| End daily hops at midnight without a zone too | A source that is loaded hourly, and hops only for speed, would lose today's rows. [732](732-london-week-has-six-days.md) later told the two apart by `max_lag`. |

**Test.** `LoadedTwinTest`.

**Cost.** Windows that end differently take a scan each: up to three for a source, where it was one.
