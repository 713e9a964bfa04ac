# Another team replaced a monitor's baseline

**Found by** a tester (a model). An approver of any team ran a gate with a holdout of their own, and the model's `drift` monitor rolled the champion back. Nothing was audited.

**Cause.** Every passing run stored its baseline, as the cluster.

**Fix.** Only a run by the model's team, the gate's `run_by` or an administrator stores one, and that is audited as `keep_baseline` under its author.

**Test.** `MonitorsTest`.
