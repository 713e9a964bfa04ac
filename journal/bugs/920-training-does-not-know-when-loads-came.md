# Training on imports did not know that loads come once a day

**Found by** a model, while it wrote `LosslessTwinTest`.

**How it showed.** A batch source is loaded nightly, so serving's windows end at midnight, and a week with `hop: 1d` has seven days. Over imported history they ended `--available-after` before the label,
at any hour, and that week had eight. Shorter windows and `time_since_last` differed too.

**Cause.** An import said how late its rows came, but not in which steps.

**Fix.** A batch source declares `load_every`, and an import without it is refused. The import stores that schedule, and stands for its loads, each `--available-after` its end.
A row that is dated at a load's end comes with the next. Imports of earlier releases give `degraded` values in new snapshots, and old snapshots keep their rows.

| Weighed | Why not |
|---|---|
| Round the end to the feature's hop | Wrong for a source that is loaded hourly, and no help without a hop. |
| Go by the later loads' usual interval, or assume a day | A guess, and there may be no load yet. |
| An option of the import | Every client would need it, and each import would repeat it. |
| Count the delay from a load's start | Whoever meant its end would train on rows a day before they came. |

**Test.** `LoadedTwinTest` compares with a twin that is loaded hourly, daily, weekly or monthly, with features from before and after the upgrade.

**Cost.** One more line for a source that takes imports, and earlier imports must be repeated to lose the mark.
