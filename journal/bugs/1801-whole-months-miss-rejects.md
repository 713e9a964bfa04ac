# Whole months were not marked for a reject in their first month

**Found by** a tester (a model).

**How it showed.** With a salary rejected, last month's sum was a plain 0 of 2,000. A reject of the present month marked it instead.

**Cause.** `Reach.reach` wanted a window's last instant, and was given the time that is read.

**Fix.** That method is gone. `Needed` is the one place that turns a time into a window's start and end, and `Window.start` asserts that whole months end with a month. Simulated values are judged by the snapshot's way of counting. The rule counts from level 7, by the instant or the snapshot.

**Test.** `EarlyEndsTest`.

**Cost.** None.
