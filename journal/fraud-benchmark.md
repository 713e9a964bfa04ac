# The fraud benchmark

Nothing measured a model of several entities. The target is a p99 of 15 ms, for at most three times the CPU of a `harrow` request.

| Option | Outcome |
|---|---|
| Add a card, a merchant and a device to every account event | Rejected. It would store each event four times, and so measure ingestion. |
| A second topic, with one payment for each request that scores one | Chosen. It adds 1.8 rows to a request's 7.5, and leaves `harrow`'s data and random draws as they were. |

The oracle judges each entity by a prefix of its own, since sources on one topic are not atomic with each other, and then walks the trees over the served values.

It is kinder than a real lender in two ways: a merchant's history has only the slice's payments, and no payment is late or repeated.
