# Training on imports does not know that loads come once a day

**Found by** a model, while it wrote `LosslessTwinTest`. **Open.**

**How it shows.** A batch source is loaded nightly, so serving's windows end at midnight, and a week with `hop: 1d` has seven days. Over imported history they end `--available-after` before the label,
at any hour, and that week has eight midnights. `window: 7d12h` has seven or eight, by the hour.

**Cause.** An import says how late its rows came, but not in which steps.

| Weighed | Why not |
|---|---|
| Round the end to the feature's hop | Wrong for a source that is loaded hourly, and no help without a hop. |
| Go by the later loads' usual interval | A guess, and there may be no load yet. |
| An import declares its loads' interval | The cure. It is a new option of every client, and was not built. |

**Test.** `LosslessTwinTest`, expected to fail.
