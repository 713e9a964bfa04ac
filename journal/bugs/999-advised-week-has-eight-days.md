# The advised week has eight days for half of each day

**Found by** a tester (a model). **Open; no fix was tried.**

**How it shows.** Over a batch source's rows dated at midnight, a count with the advised `window: 7d12h` is 7 where it ends with a load.
With `ago`, at an earlier `event_time` and in training on imports, it is a plain 8 before noon, and 7 after.

**Cause.** Those windows end at any hour, and seven and a half days then hold eight midnights. The values are right by the window's definition, but are no week.
The cure is a window in whole days of the source's zone, which is a new kind of window.

**Test.** `LosslessTwinTest`, expected to fail.
