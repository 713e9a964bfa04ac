# One exception ended the supervisor of the Kafka readers for good

**Found by** a reviewer (a model), by reading.

**How it showed.** It was not seen in a run. The node would have stayed live, started no reader, swept no mirror and logged nothing.

**Cause.** An executor's schedule ends at its first failure, and keeps that in a future that nobody read. `Sweeper.startDue` could throw during a split, since it asked one catalog about the shards of a newer one. Ten other schedules had the same weakness. A sweep also ran on a virtual thread, at no rank, so nothing paced it.

**Fix.** `Repeated` logs an exception and goes on, and gives an error to the handler that halts the node. `FanOut` does the same for a command's threads. `scripts/lint` bans the executors' own ways. The sweeper reads one catalog, and sweeps as upkeep.

**Test.** `RepeatedTest`, `FanOutTest` and `SweeperTest`.

**Cost.** A sweep is slower while scores are late. The demo's stream pauses between events and keeps no rate, so it sends a few percent fewer.
