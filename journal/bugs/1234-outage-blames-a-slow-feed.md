# An outage rolled back a version whose feed usually runs late

**Who found it.** A tester (a model).

**How it showed.** With `tolerate_lag: 30s` and a feed always 26 s behind, two nodes froze for 25 s. The feed caught up at once, but 11 refusals counted and the monitor rolled back.

**Cause.** The watermark was followed back in steps, to find where it had stopped. With so long a delay, a step jumped past the outage.

**Fix.** [The rule of 1233](1233-restart-excuses-a-dead-feed.md) reads the watermark at the outage's recorded start.

**Test.** `InterruptionsTest.aFeedThatUsuallyUsesMostOfItsToleranceIsExcusedWhileItCatchesUp`.
