# Splitting the server

## The problem

`server` had 28,000 lines in 16 packages, with cycles between them, and nearly every change met another there. One record, `NodeContext`, handed
everything to some 70 classes, so no constructor showed what its class used. Constructors also registered routes, so building a part was a side effect.

## The modules

| Module | Lines | Module | Lines |
|---|---|---|---|
| `runtime` | 4,400 | `consensus` | 2,300 |
| `ingest` | 2,500 | `placement` | 1,700 |
| `kafka` | 7,500 | `timeline` | 6,300 |
| `serving` | 6,500 | `scorers` | 1,800 |
| `promotion` | 3,900 | `features` | 10,500 |
| `server` | 3,100 | | |

Packages kept their names where they could, so that work under way could follow the moves as renames. The price is that `dev.furrow.server.kafka` and
`dev.furrow.timeline.raft` are no longer in the modules that their names suggest. A node's class path gained eight jars of ours, and no library changed.

## The arrows

| From | To | Options | Chosen |
|---|---|---|---|
| Loads | Kafka's report, `Foresight` | Move the routes up into `server`, or pass a function | A function: each used one method |
| Promotion, the inference protocol's `ready` | Kafka's warnings, `Rehearsals` | The same | The same |
| Feast | `IngestRoutes` | Keep it in `server`; an interface; two classes | `FeastPush` in `ingest` and `FeastRoutes` in `serving`, which shared only the parsing of columns |
| `Feeds` | `Watermarks` | Move it to `runtime` with Kafka's client, for one hash; or write the hash | 20 lines of MurmurHash2, tested against Kafka's producer on 20,000 keys |
| `serving` | `decisions`, and back | One package, or two | The log stays below scoring; search and explanation are `audit`, above it |
| `Scorer` | `OnnxScorer` | `scorers` on top of `features`, or beside it | Beside: a scorer takes `Numbers`, so its tests need no store |

## In place of the context

A smaller context for each module would have kept constructors short and hidden the same things. Each class now takes what it uses: the median is three of the
node's eleven shared parts, and `KafkaIngest` takes seven, most of them only to pass on. The context's own logic became `Changes` and `LargeBodies`.
The number of shards moved to `Timeline`, where a map of shards would come from.

## What went wrong

We took a move that compiles for a move that works. `Assessment::make` was now named from another package, and returned a record that was not public. javac accepts
that, and the JVM throws `IllegalAccessError` when the reference is first linked. A rehearsal counts a node that fails as a node that is silent, so every promotion
over a holder was refused as "not tried in time". The unit tests and `OpenApiTest` passed. When `ReleaseTest` failed, we blamed the machine's load, and were wrong.
A scan of all classes' method handles found no second case. A rehearsal still does not log why a node gave no review.

We also moved `CallKeeping` and `CallSharing` to `promotion` at first. That would have made the insides of `RecentCalls` public, so they stayed.

## Left

- `placement` depends on `consensus` for one record, `Voter`, and `runtime` on `features` for one constant.
- "Gate" is still both a model's checks and, in `RecoveryGate` and its helpers, a member's wait before it votes.
- `ShardStore` and `Evaluator` are whole, and there is no `archive`.
