# A recovery was confirmed in silence from a damaged archive

**Found by** a tester (a model).

**How it showed.** Three points were lost, from that of an erasure which the survivor had missed. The confirmation gave 200, and the key was served. A restore names that doubt.

**Cause.** `LostWithdrawals` did not ask whether the catalog that it had read was whole.

**Fix.** The confirmation is refused until its reason starts with `despite the lost record:`. It then repeats what the archive still has, which `without the archive:` would skip.

**Test.** `LostWithdrawalsTest`.

**Cost.** A lost point from which nothing is missed takes that word too.
