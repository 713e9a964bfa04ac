# Who reads a topic, and what reading costs

## The problem

Three things were wrong with the readers of [Kafka](watermarks.md). A partition went to a node that had just started, and
[scores were refused](scaling.md) while it connected and compiled its code. Every node read, and wrote to every shard, so messages
grew with the square of the cluster. And reading took 12-17 µs of a request's 100.

## Handing over

| Option | Verdict |
|---|---|
| Wait longer before using a node | It was 15 s already. Waiting loads no Kafka client and opens no connection. |
| Let the old and the new reader both write | Safe, since offsets are compare-and-set. But each turns the other's writes down, and a broken feed takes two cuts to open again. Not built. |
| **A trial that stores nothing** | Chosen. The node connects to every shard, starts 200,000 records back, and does all the work but the writes. It also catches a node that lacks a secret. |
| A standby that always reads along | Doubles the cost. A node that has read once keeps its connections, so a dead reader's partitions go to such a node. |

The proof names a process, because a restart can be quicker than a death is noticed.

`HandoverTest` lets a node join, die, return and freeze, and drains another, with no refusal. With trials switched off it fails. On 12
machines at 40,000 requests/s and 360,000 events/s, a reader was killed and started again 15 s later: none of 3 M requests missed.
**That run proves little about the old outage,** since the old code missed none either. The outage had come with a backfill and 14 GB
on a node. The run at 300 nodes was not repeated.

## Fewer readers

These ran on 12 virtual machines of 4 cores, with TLS, 24 partitions, 360,000 events/s and 1,200 requests/s. The traffic went through
tunnels that use the same cores. Figures are cores over all machines, in 10 s. Each row is one run, to be compared within its group.

| Option | Threads for peers | Kafka threads | Outside the process | Freshness p50, ms |
|---|---|---|---|---|
| Every node reads | 2.11 | 0.74 | 7.1 | 47 |
| All rounds start together, and appends go every 3 ms | 1.64 | 0.69 | 5.5 | 50 |
| *A later build:* every node reads | 2.26 | 0.87 | 9.1 | 49 |
| Writes, replies and appends wait 1 ms to share packets | 2.13 | 0.86 | 7.7 | 49 |
| The same, 2.5 ms | 1.89 | 0.83 | 7.1 | 51 |
| Three partitions, so three readers | 1.09 | 0.40 | 3.7 | 64 |

Starting rounds together did nothing by itself. Sharing packets was our stand-in for one write to each node, whose single reply would
let one stuck shard hold up its neighbours' feeds. It saved far less than we had guessed from counting packets. Having fewer readers
saves the log entries, fetches and wake-ups too, so the registry now keeps one for each fifth of a core that reading takes.

- The measure is CPU, not records, because a wide Avro record costs many times a small JSON one.
- A topic starts on all nodes, narrows only by half or more, and goes back to all when a reader is behind for a second. Three nodes
  therefore stay as they were.
- The danger is a surge on two readers. An idle topic was given 1,000,000 events/s at once, and no score was refused.

Three readers were slower to show an event, we think because a round waited only 2 ms for its second fetch, which is one round trip
there. It now waits for a third of a round, and starts earlier by the time that rounds take.

The finished change, and the same build kept from narrowing, ran alternately, three times each:

| | All 12 read | 2 or 3 read |
|---|---|---|
| Threads for peers | 1.66, 1.66, 1.54 | 0.82, 0.98, 0.86 |
| Kafka threads | 0.81, 0.77, 0.73 | 0.35, 0.44, 0.40 |
| Compilers | 1.19, 1.29, 1.24 | 2.14, 1.99, 2.27 |
| Whole machines | 11.2, 11.2, 10.3 | 9.2, 9.8, 9.5 |
| Nodes' CPU-seconds in all 25 s | 142, 138, 139 | 132, 141, 135 |
| Freshness p50, ms | 34, 35, 34 | 38, 37, 39 |
| Freshness p99, ms | 60, 58, 70 | 81, 80, 113 |

**It is a trade.** Without the compilers, which were still busy after 45 s, the machines do a quarter less. With them the nodes' total
hardly moved, and we did not find why they worked harder. An event shows later, since a reader's round is longer. We kept it because the
saving should grow with the cluster and with the number of small topics; neither was measured.

The cost is still readers times nodes. It falls only where a node's share of a topic is under about 100,000 events/s.

## A second cursor that never caught up

When one of three machines [lost power](separate-machines.md#a-power-cut) at 300,000 events a second, the stream stayed over 5 s behind for as long as we watched, on machines that were half idle.
The broker sent twice what it received, and a reader's thread took twice its usual CPU for half as many more events.

A failover leaves shards a second or two apart. A shard that was over 50,000 records behind got a cursor of its own, and that is a third of a second there. Both cursors parse every record, on one thread, and the one ahead also spent up to 30 ms a round waiting for
its next records. So the one behind only kept pace.

| Option | Verdict |
|---|---|
| A thread for each cursor | Not built. Cursors share a decoder and their feeds' merging, and it would still parse everything twice. |
| Skip a record by its key | Not built. Most topics' keys are not known to be the entity. |
| Raise the 50,000 | Turned down. A slow reader would then hold its healthy shards up for many seconds. |
| **Step back by what the reader reads in 1.5 s of its own CPU time** | Chosen. It follows the machine and the records' size. |
| **The cursor ahead does not wait while another is behind** | Chosen, for shards that return after longer. It was not measured by itself. |

With both, the broker sent 1.1 and 1.2 times what it received in two runs. In the one whose drivers kept time after the cut, the lag that was sampled reached 3.9 s, and was 0.2 s again within 45 s.
A shard that returns after minutes still needs a reader that can parse its share of the topic more than twice over.

## Fetching and reading by turns

With that cure, one [power cut](separate-machines.md#a-power-cut) still left scores stale for 130 s. Each survivor read 150,000 events/s, just the stream's rate, with a quarter of a core.
Its thread was in `Session.rest` half the time, so we suspected the rules by which a round rests: slow writes, a full feed, or no reported backlog. **All three guesses were wrong.**
Of the 501 samples in `rest`, 427 were in its poll, which only runs after a round that got nothing. The reader was waiting for the broker.

Kafka's consumer sends no fetch to a broker while it holds any of that broker's records. So the link idles while the reader parses, and the reader while the link works. The profile fits a cycle of 430 ms for six partitions of 1 MiB:
210 ms to fetch them from a starved broker, at 30 MB/s; 190 to read them; and 30 of waiting for the next beat, since a fetch that outlasts a round made the topic look silent. On one machine a fetch takes a few milliseconds, so it never showed.

We repeated it with a relay that gave each connection 30 MB/s. One node of 12 shards read 4 M waiting events of 97 packed bytes, on four busy cores. The link allows 309,000 a second.

| Events a second, one run each | At 30 MB/s | Without a limit: new, then warm |
|---|---|---|
| Before | 164,000 | 342,000; 448,000 |
| With both changes below | 280,000 | 328,000; 410,000 |

[On separate machines](separate-machines.md#nine-more-power-cuts), the old reader failed in the same way again once its broker was starved.

| Option | Verdict |
|---|---|
| Larger fetches | Turned down. Both halves of the cycle grow alike. |
| A thread that only polls | Not built. A cursor seeks and asks for positions between polls, and the consumer allows one thread. |
| Take all of a fetch out of the consumer at once | Turned down. What it unpacks to has no bound. |
| **Ask for the next fetch as soon as one has come that left records behind** | Chosen. `FetchAhead` finds where the batches end from their headers. The consumer drops a fetch that does not start at its position, so a step back costs only that fetch. |
| **Start the next round at once if a late fetch shows a backlog** | Chosen. By the profile it is worth 7%; it was not timed by itself. |

A reader that keeps up gets all that there is in each fetch, and so asks for none ahead.

## The cost of an event

| Change | Evidence |
|---|---|
| Values are read from UTF-8 bytes, a name is matched with its punctuation, and a text is copied once. | `ParseRate`: 555 ns an event to 410-430; on a busier machine, 700 to 480. |
| Numbers are unpacked straight from the bytes. | A copy's decoding: 37-50 ns a row to 24-27. |
| **Lost:** eight digits at a time, and remembering a time's minute. | 454-501 ns against 456-475, in three alternate runs. |
| **Not built:** one fetch a round, timed by the broker. | It would save about a twentieth, and cost an idle topic 66 fetches a second. |

What is left is flat: parsing 34%, building and encoding batches 15%, the client's unpacking of records 18%, and its requests 16%.
The client makes several objects for each record, and avoiding that means writing our own fetcher.

## Reading the client's source

The sources of 4.4.0 were not to be had. We read the consumer's fetch path in Kafka's tree of October 2024, and checked 4.4.0's
defaults, and the shape of its fetcher and admin client, in the jar.

| We had assumed | In fact | Change |
|---|---|---|
| A truncated partition stays stopped. | Only that consumer knows the leader's epoch. After `seek`, the next one skipped the records that reused the offsets, and the watermark ran on. | The shards store a mark that no offset matches. A test truncates a real broker's log. |
| Asking for all ends is one question. | `all()` fails if one partition has no leader, which held back the others. | Each partition has its own probe. |
| A client finds a new leader. | Both keep the one that they know until it objects; the consumer for five minutes. One that is cut off never objects. | Metadata lasts 3 s, and a change of leader gets a new admin client. |
| `request.timeout.ms` bounds a dead broker. | Connecting has its own limit, of 10 s. | 1 s, rising to 3. |
| `fetch.max.bytes` bounds a poll. | It counts compressed bytes. | 1,000 records a poll, not 10,000. |

Only the first has a test of its own; the next three need several brokers. Aborted transactions, control records and compacted batches
were handled rightly, through `nextOffsets`.
