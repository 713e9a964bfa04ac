# The fraud benchmark

Nothing measured a model of several entities. The target is a p99 of 15 ms, for at most three times the CPU of a `harrow` request.

| Option | Outcome |
|---|---|
| Add a card, a merchant and a device to every account event | Rejected. It would store each event four times, and so measure ingestion. |
| A second topic, with one payment for each request that scores one | Chosen. It adds 1.8 rows to a request's 7.5, and leaves `harrow`'s data and random draws as they were. |

The oracle judges each entity by a prefix of its own, since sources on one topic are not atomic with each other, and then walks the trees over the served values.

It is kinder than a real lender in two ways: a merchant's history has only the slice's payments, and no payment is late or repeated.

## The first figure

One small run of 3771d751: 1,000 borrowers, only 2 days of history, 3,000 requests/s for 20 s, and three nodes of 2 cores, so every key was local. Other work shared the disk.

| | |
|---|---|
| Fraud requests | p50 1.85 ms and **p99 19.2 ms, a miss** |
| All requests' p99 in each 5 s | 11.8, 10.5, 10.1 and 63 ms |
| Server CPU | 971 µs a request. With upkeep, 695 requests a CPU-second, but that was charged from a day of only 100 borrowers. |
| Device reads | 4.6 a request, of 34 KB in all |
| Checked | 121 answers, 73 of them the fraud model's; none wrong |

`harrow` was not run at this size and rate, so the ratio is not known.

In the profile, the HTTP loops have 61% of the CPU, the compiler 10%, and the payments' three readers 4.4%, since each fetches and parses the topic for itself.
With what they call, `PartReader` has 18%, `Evaluator` 25% and `FlatTrees` 3%. No method of Furrow's has over 2.4% by itself.

[Scores that cross nodes](gathering.md) explains the device reads, and has the later profiles.
