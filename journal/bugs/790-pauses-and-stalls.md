# Four ways in which a minority's trouble stops more than it should

**Found by** a reader of the project's records (a model). None gives a wrong answer.

| What | Cause | Attempt | Expected to fail |
|---|---|---|---|
| Writes pause for over 3 s at a restart on few cores | Cold code, and writes that get no more turns than reads | [Shorter, but not always under 3 s](813-failovers-on-two-cores.md) | None, since some runs pass |
| With one member of three down, restarting a second keeps the registry down | The restarted one can't tell its disk from an old copy. It and the absent member may have committed entries that the third lacks. | [Mended for a planned stop, and shown impossible after a crash](790-second-restart.md) | None |
| Decisions use up the disks' reserve, and then no node can join | Furrow's own tables were written even in the fullest state that a disk reported. | **Fixed.** A further state, `exhausted`, refuses decisions and disclosures in the last quarter of the reserve, so scores stop that much sooner. It takes level 5. | None. `DiskReserveTest` passes. |
| A frozen node cost three scores under `partitioner: furrow` | Not known. Noticing a freeze takes about 2 s, and a successor that needs 3 s more passes the lag of 5 s. | [Twenty freezes](../aligned-partitions.md) refused none. | None, since it has not been repeated |
