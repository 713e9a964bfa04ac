# Stored values and deep windows

## The problem

`stored` should do 40,000 requests per server CPU-second, and twice what Redis does in Feast's layout. `deep` should do 8,000 with
no cache of results. Both had missed by about half, before [values travelled without names](score-encoding.md) and
[reads overlapped their cache misses](reads-in-a-node.md).

All runs here had three nodes on four pinned cores each, of an AMD EPYC machine whose other cores were building and testing. They are
short: 25-30 s of warm-up and 20-25 s measured. **This machine is faster than the earlier ones.** Redis does 1.4 to 2.3 times as much on
it, so much of the gain over older entries is the machine's.

## `stored`

| | Requests per CPU-second | p99, ms | Misses |
|---|---|---|---|
| Furrow, 40,000 requests/s, two runs | 41,070-41,907 | 1.6-1.7 | 0 |
| The same on two busy cores a node | 41,018 | 3.8 | 0 |
| Furrow, 80,000 | 55,374 | 1.7 | 0 |
| The same, with an earlier driver | 41,562 | 2,341 | 191,625 |
| 120,000, with that driver | 48,451 | 697 | 12,734 |
| Redis, hashes as Feast writes them, three runs | 9,371-9,657 | | |
| Redis with `hash-max-listpack-entries 0`, three runs | 45,415-46,062 | | |

In the runs with misses the driver was itself late, by up to 2.3 s. Its heap still grew under load then, and the Java client spends 33 µs
on an answer of 200 values, which is more than the nodes do.

Furrow does over four times what Redis does as Feast leaves it, but **only 0.9 to 1.2 times the tuned Redis.** Twice that would be 11 µs a
request. At 120,000 requests/s it took 20.8:

| µs a request | |
|---|---|
| Ten look-ups | 5.5 |
| Writing the answer | 2.2 |
| The kernel | 2 |
| Decoding HTTP, the route, the token, the alias, the lag, recording the decision | 5 |
| Three copies of the decision log | 2.6 |
| Compilers, still at work | 1.7 |
| The registry and the rest | 1.8 |

The first four rows divide the HTTP threads' 14.7 µs by a profile at 40,000 requests/s. No method in it had over an eighth of their time.
CBOR written by hand, and a cache of routes, could each save at most 1 µs. That is less than runs vary, so neither was built.

A profiler attached to a running JVM misled us twice. It showed the JSON generator in a run that wrote CBOR, and a constructor that runs once a plan. We
take both for samples in one large compiled method that were given to the wrong inlined code.

## `deep` owes nothing to what is remembered

`Recall` keeps a window's share of the blocks of borrowers who are scored often, which is close to a cache of results. So we also timed a build
in which `Evaluator` passes none to its fold. Three alternate pairs, at 40,000 requests/s:

| | Requests per CPU-second | p99, ms | p99.9, ms |
|---|---|---|---|
| With | 14,605, 15,400, 17,685 | 2.3, 2.4, 2.0 | 6.6, 6.8, 5.5 |
| Without | 16,265, 16,489, 15,666 | 2.1, 2.1, 2.1 | 4.0, 5.0, 4.7 |

No request missed, and no answer was wrong. After two pairs we thought that it cost a tenth, and the third said otherwise. With uniform
keys, a borrower meets a given model every 7.5 s, and a node has more such windows than its table has slots.

## The last runs were lower

An hour later, nine runs of `c518ddf` at 40,000 requests/s gave 30,464-40,198, and three at 80,000 gave 43,991-49,387. We suspected the new
[limits on inlining](jvm.md), but three alternate pairs gave 36,598-38,634 with them and 34,948-38,535 without. We take it for the host's other tenants.
