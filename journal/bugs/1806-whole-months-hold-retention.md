# Whole months held a retention back by up to a month

**Found by** a tester (a model).

**How it showed.** On the 27th, a horizon was 25.6 days behind.

**Cause.** The window's end was passed on as the time that is read, so the months were counted back twice.

**Fix.** The horizon takes its `Needed` once.

**Test.** `HolderGuardTest`.

**Cost.** None.
