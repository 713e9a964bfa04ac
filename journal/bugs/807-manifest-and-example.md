# The Kubernetes manifest and an example went against the manual

**Who found it.** A tester (a model).

**How it showed.** The manifest kept the identity on the data volume, where it can't show that volume to be old or lost. The card-fraud example's `cluster start` lacked `--dir`.

**Cause.** No test read either.

**Fix.** The identity has a volume of its own, and the example names a folder. The manifest has still never been run.

**Tests.** Two in `ManualTest`.
