# A monitor ran each leader out of memory

**Found by** a tester (a model), with requests of 800 inputs or a model of 5,000 features, on a heap of 384 MiB.

**Cause.** A run held all 5,000 decisions with their inputs as trees, and every feature of each for both versions. Only the leader's memory knew of a failed run.

**Fix.** The shards return only the inputs that the two versions name. `LiveTraffic` replays a page at a time, and keeps a few numbers of each request. Features are kept only if a check reads them, and for as many rows as fit a 48th of the heap.
Holdouts and stored baselines have the same bound. At most four runs go on at once, on threads of their own, charged to their teams.

A run's start is stored as a `MonitorAttempt`. A leader that finds one without an end waits 30 s, and then ever longer. The monitor shows that as `trouble`, as it does a run that failed, and is no longer `passing`.

**Tests.** `HeavyMonitorsTest` and `MonitorRulesTest.runsThatNeverEndAreKeptAndWaitEverLonger`.

**Cost.** One more registry entry for each run. A leader that dies in a run, for any cause, delays that monitor by up to 30 s. A wide model on a small heap has a smaller sample, and so a noisier PSI.
