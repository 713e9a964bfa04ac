# A slow archive stopped the backups for good

**Found by** a tester (a model).

**How it showed.** At 800 kB/s, a backlog of 60 MB was uploaded again and again, and `restore_point` never moved.

**Cause.** A log of 64 MiB took longer than the minute that the leader waits, so no answer ever counted.

**Fix.** `ObjectSize` starts at 4 MiB, and follows what ten seconds can carry.

**Test.** `ObjectSizeTest`.

**Cost.** A node's first backlog takes two more objects.
