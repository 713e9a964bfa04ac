# A donor's death made a sound node report a failing disk

**Found by** a tester (a model), by reading. It was shown on `Applier` alone, not on a cluster.

**Showed.** A copy whose donor went away stayed `failing` until a whole store had been copied from another. One such copy fails its node's `/ready`.

**Cause.** Any failed job counted as the disk's.

**Fix.** A donor's refusal or silence does not. Damage and errors of input and output still do.

**Test.** `ApplierTest`.
