# Fewer frames, turns and questions

## The problem

Kafka, messages between copies, the log and the tick took about 60 µs of a request at 10,000 a second, and the aim was 30. Three idle nodes with 96 shards and 60 silent topics
took 0.7 cores, and the aim was 0.5.

## Under load: no gain

A trace of each frame's place in the beat showed that ticks and syncs were already about one a beat. But a primary sent eleven frames of appends, one for each writer and origin.

Each row is one profile of 16 s of a small `harrow`, on three nodes of 2 cores beside other work, in µs a request. Parsing did not change, so it shows how the machine varied.

| Each on top of the last | Appends' frames a beat | Kafka | Peers | Control lane | Log | Turns' threads | Tick | All | Of which parsing | Freshness p50, p99, ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | | 19.5 | 12.1 | 4.1 | 4.7 | 2.8 | 13.8 | 57 | 7.9 | 70, 187 |
| Messages that arrive together share a turn; one loop for writes, and others for bulk | 11.2 | 20.2 | 13.3 | 4.3 | 5.1 | 2.5 | 13.7 | 59 | 8.0 | 71, 434 |
| Appends wait until 4 ms before the beat | 3.6 | 21.3 | 13.0 | 4.7 | 5.3 | 2.5 | 15.1 | 62 | 8.5 | 75, 187 |

**The aim is missed by a factor of two, and neither change saved CPU that these runs can show.** This is the [third](scaling.md) [time](stream-readers.md) that we expected fewer frames to be cheaper.
What the peers' threads do is mostly by the byte: TLS, the kernel's copies and ours. Both were kept for the packets, which otherwise grow with the readers.
Nodes of 2 cores had one loop already, so the hop between loops, which a profile of 6 cores had shown, was not tested. The log also waits for its beat with up to 8 MiB, not 2, since a beat
at 40,000 requests/s is about 2.4 MB by estimate. That was not measured either.

**150 ms of freshness is not shown.** Each run had a request of 85 ms or more, and up to a quarter of the syncs ended over 8 ms after the beat, on a shared disk. A shorter beat would cost CPU and cure no pause.

What is left is flat: Kafka's consumer takes 7 µs and Ratis about 9. The hops that could go, to the feed's, the pulse's and the answers' threads, are about 1 µs each.
At 40,000 requests/s, an earlier profile puts all these threads at 37 µs.

## When idle

Each topic asked for its ends, its identity and its leaders by itself, on an admin client and a line of its own. Now a node asks each broker once for all topics of an account.
The same broker names the topic's id after it has given the ends, which is a closer check than before.

By turns, with one run each, 45 s after the topics were defined, **the three nodes went from 0.73 cores to 0.51, which just misses the aim.** The builds also differ by other work.
A quarter of what is left is the compiler, which is still at work by then. Sharing the questions took the admin clients' 11% out of the profile. A run with little more than that change
took 0.80 cores on a saturated machine, so these figures depend much on their neighbours.

A silent topic's fetch is also held for 1.5 s, not 0.5, its watermark moves every 8 beats, not 6, and a mark that moves no offset allocates nothing. Those were not measured apart.
The stores' timer takes a twentieth, in looking at 17,000 tables of watermarks four times a second.
