# A change feed's event counted twice once its time was updated

**How it showed.** Debezium sent a payment of 100, and then the same row with 120 and a later time. The sum was a plain 220, and a deletion left the first version.

**Cause.** An event's identity includes its time. In a database, a row's identity is its key.

**Fix.** A record that carries `__deleted` is a change. When a shard applies one, it retracts the id's streamed versions at every other time, in the same instant.

| Option | Why not |
|---|---|
| Settle ids at each read | Summaries and checkpoints are sums over ranges of time, and would all have to know of it. A window with only the old time would have to look at all later ones. |
| Let the reader ask the shard | Two readers, or a replay, could race. That is what [604](604-deletions-by-offset.md) took out. |
| An index from id to time | It would lack loaded rows and those of earlier releases, which are the ones that get moved. |
| **Retract when the log is applied** | Chosen. Every copy decides alike, and retractions already hold through merges, summaries, checkpoints and training sets. |

A replayed change is only noted if its partition has a later one for the id. Where there is no such order it is `conflicting`.

No streamed row beats a batch's, so a loaded event can't be retracted. Whichever comes second, the load's row or the change, notes it as moved, and a window that counts it is `degraded`.
The first fix missed the reverse: an event that moves into a loaded range was retracted at its old time and hidden at its new one. That is marked too,
also for an event that only a load had. Whether it had must not depend on an unpublished load, which some copies have dropped.

An update that gives a row to another entity has [its own entry](610-row-given-to-another-entity.md).

**Tests.** `ChangeFeedTest` compares random feeds with a map from id to row, at every instant. `WholeOrMarkedTest` has the marks and training rows.

**Cost.** A write to a change feed reads the ids of all of each entity's events. Other feeds pay nothing.
On a very busy machine, applying 300,000 events in writes of 1,000 took 3.0-4.9 µs each for 3,000 entities and 3.8-5.6 µs for one, against 0.05-0.5 µs. Both grow with the history.

Events that 0.3.0 doubled [are marked](610-doubled-by-release-030.md).
