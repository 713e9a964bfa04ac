# A restore from before a leap of time carried future instants along

**Found by** a tester (a model), who followed the runbook for a cluster whose time is ahead.

**How it showed.** A borrower was erased and a table got `readers` while the time was ahead. In the restored cluster every read with `as_of` got 503 for as long as the leap had been. A row that the borrower sent after the restore was acknowledged, and then erased.

**Cause.** What no restore takes back kept its own times, and only the restored instant was checked against the clocks.

**Fix.** `CarriedTimes` brings each such time back to the new registry's own, as its leader sends the catalog. A recovery's confirmation does the same. It had also missed such erasures altogether, since it read only points that are dated before the recovery.

**Not chosen.** Doing it in `init` would trust one machine's clock, and a slow one would shorten a true erasure, so that a topic brings rows back. Doing it in the registry's rule would change what an old log replays to.

**Left.** A later restore of the new cluster sees the original's erasure under its false date, and asks whether the original served. `--served` then repeats it as of that date.

**Tests.** `RestoreTest.whatWasWithdrawnAfterALeap…` and the next; `LostWithdrawalsTest.anErasureFromAfterALeap…`.

**Cost.** None to speak of.
