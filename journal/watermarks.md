# Watermarks and exactly-once reading of Kafka

## The problem

A model must be refused when its stream is over 5 s behind, so a watermark that is too high is a wrong answer, and one that is too
low is an outage. One partition feeds every shard, and any shard, node or broker may die alone. Earlier systems show the traps:
Flink's idle timer can't tell a quiet partition from a cut-off one, a Kafka consumer's lag figure stays at 0 when it is cut off,
and in Feast one future-dated row masked everything after it.

Most options below were rejected by argument, not built. The figures at the end are the only measurements.

## Where offsets live

| Option | Verdict |
|---|---|
| Commit to Kafka after the writes, and let row identities absorb repeats | Counts stay right, but a repeat is a new version: a replayed old value can briefly beat its correction, and replays see that forever. One dead shard also pins the offset for all. |
| One offset per partition in the registry | The same, at a Raft entry per round. |
| **Per shard and partition, in the log entry with the rows, by compare-and-set** | Chosen. A frozen owner that wakes up is fenced with no lease, and writes can be pipelined, since everything after a lost write is turned down. |

The store compares offsets only for equality, so their high 19 bits carry a hash of the topic's id and `start_from`. A recreated
topic can't be resumed at a stranger's offset, and editing `start_from` is the operator's audited way past lost offsets.
At first a changed hash only logged a warning, and the watermark then ran on over whatever was lost. Now reading waits until
loads reach the first record to be read. That needs no record of why the hash changed, and a rewind passes by itself.

## A shard that falls behind

Rewinding the one consumer to the slowest shard would make every other shard stale while it reads again. Buffering for the dead
shard has no bound. A consumer per shard parses everything once per shard. So a reader has up to three cursors: a shard joins
one within 50,000 records, else gets its own, and cursors merge when they meet. Before a shard rejoins, an empty write proves that
it takes writes; reading its offsets is not enough, since a lone copy can answer that.

## What moves a watermark

- **`caught_up`** notes the registry's time, then asks the broker for the end offset. The time becomes the watermark when reading
  passes that offset. This works under constant load, where "the poll was empty" never happens.
- **Heartbeats over HTTP for a topic** use the same queue. Applying them at once would hide the topic's lag; refusing them would
  force every producer to write to every partition.
- **Future-dated events** are ignored, not clamped to now: clamping would show a stream that is 20 minutes behind as current for 5 s.
  A record also counts no later than its own timestamp, or an event dated ten minutes ahead would look honest after waiting that long.
- A cursor that steps back forgets the event times that it saw further on.

## The quarantine

The first design gave a table's bad records to one shard, and held back only that shard's offsets. It loses records. Badness
depends on the clock (`max_future`) and on the definition, so one cursor can skip a record as bad and the quarantine's cursor can
later find it good. Now every write waits for the bad records that it passes, and any shard may store them.

Keeping whole values under one entity failed too. With 80 bad records of 900 KB, two of three nodes ran out of a 1 GiB heap; a
smaller heap showed compaction, which took an entity's rows thousands at a time. Long values now get an entity each.
The same flood then overloaded the write queues, and retries stored the 80 records 685 times, so the reader now waits for the
quarantine after every 4 MiB of bad records.

## What a team may configure

Kafka's client properties load classes (`interceptor.classes`, JAAS login modules) and read files, and the team also names the
broker. With `${env:...}` or `${file:...}` it could send the cluster's own secret to its own broker as a password. Hence an
allow-list, and secrets only from the team's folder. The client also allocates whatever length the first four bytes of a reply spell,
so an unencrypted address is probed before use. That probe covers the listed brokers when a reader starts, not those that they advertise.

## Measurements

Three nodes told to use 4 cores each, one broker and the producers on one shared 32-core machine at a load average of about 35, so
latencies are noisy. 300,000 JSON events/s of about 250 bytes, 12 partitions, lz4, three copies; three windows of 10 s after 15 s
of warm-up. Freshness runs from sending a probe until a read shows it, about 200 probes a window.

| Window | Kafka threads, CPU per event | Whole nodes, CPU per event | Freshness p50 | p99 |
|---|---|---|---|---|
| 1 | 2.45 us | 17.0 us | 41 ms | 105 ms |
| 2 | 2.25 us | 13.3 us | 36 ms | 64 ms |
| 3 | 2.09 us | 11.8 us | 36 ms | 62 ms |

An idle topic cost 0.7% of a core on each node. Of the reader's samples, 56% were parsing and 24% the Kafka client. Jackson's bounded
buffer pool, which I had expected to be free, was about a tenth, and was replaced by its thread-local one after this run.

Loads of 20 million single-value rows (2 million entities, day by day, in the binary format), in rows per server CPU-second with
three copies, counting the comparison and 5 s of compaction. The target is 500,000. The two rows were not run alternately.

| Store | Load average | First, cold | Next three |
|---|---|---|---|
| As first written; the profile was mostly its memory table and its packing of one-row blocks | 43 | 207,000 | 368,000, 352,000, 372,000 |
| With cheaper merges and larger flushes | 18 | 272,000 | 532,000, 546,000, 585,000 |

## An outage that the clocks hide

Lag was the distance from the watermark to `as_of`, both in the cluster's time. A registry leader that has just restarted learns the length
of an outage only from wall clocks. The history checker twice found scores that passed as fresh for that reason, and each fix made the
leader guess better. One case was left: clocks behind the log by less than the outage lasted. `HiddenOutageTest` shows it.

| Option | Verdict |
|---|---|
| After every restart, move time on by 6 s | Sound, but a quick restart leaves the cluster ahead of its writers, and `event_time` streams stale, for up to a minute. |
| Heartbeats carry the age of each node's last proof, to bound the outage | Sound while some node survives. After a power cut of all it is the first option again. |
| **Judge the watermark as `as_of` is judged: by the age of the proof that covers it** | Chosen. It needs only the node's steady clock, and replaced the 5% of slack for slow cluster time. |

The price: a node that has just started refuses a strict model until the watermark passes its first proof, which takes as long as the stream lags.
