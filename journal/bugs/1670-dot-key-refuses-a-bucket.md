# One unrelated key refused every load from its bucket

**Found by** a new tester (a model) of the rule that a bucket's folders are judged as a disk's. A key `./notes.txt` anywhere above the named folder failed the load. No release had this.

**Cause.** The search for jobs' hidden folders lists every name that starts with a dot, and refused one that can't be a path.

**Fix.** It skips such a name.

**Test.** Only the tester's script, on a store in memory, since SeaweedFS cleans such a key as it is written.
