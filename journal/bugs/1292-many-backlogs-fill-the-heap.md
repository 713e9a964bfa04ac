# Many topics' backlogs filled the heap together

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md).

**Showed.** Thirty tables, each 53 MB behind, ran a node of 384 MiB out of memory. Any outage leaves all topics behind at once.

**Cause.** Each reader could hold 8 MiB from each broker, 16 MiB unpacked and 32 MiB of unconfirmed rows, whatever the heap and however many there were.

**Fix.** `ReaderRoom` shares a third of the heap among a node's readers. The old sizes are its upper limits.

**Test.** `ManyBacklogsTest`.

**Cost.** With under 256 MiB of heap for each topic, idle ones included, a reader fetches less at a time, and [can be much slower](1313-idle-topics-slow-a-backlog.md).

**Left.** A broker sends a whole batch whatever was asked, so each reader can still hold its topic's largest, and 32 KiB for each shard.
