# One lost object hid up to an hour from a restore

**Found by** a tester (a model).

**How it showed.** Without the newest object under `backup/chapters/`, a restore lacked a patch, an erasure and a revocation, and needed no confirming.

**Cause.** Chapters and clusters were found only by listing those objects. The same held for the very last point: nothing showed that it had been there, though `restore_point` had promised it.

**Fix.** Snapshots of the registry are listed too. A later chapter that has logs, or follows a point that is gone, shows a loss. `restore_point` names an instant only once a further point follows it.

**Test.** `RestoreSimulationTest.noOneLossHidesWhatWasPromised` loses, and then truncates, every object in turn.

**Cost.** `restore_point` is a second older. The archive itself is as current as before.
