# A score's `lag_ms` was past its tolerance

**Found by** a tester (a model).

**How it showed.** Under `keyed_by_entity`, a model that tolerates 5 s answered `degraded` with a `lag_ms` of hours, for which the manual has a 503.

**Cause.** Another partition's lag, which only marks an answer, travelled as a missed load's age, which counts in `lag_ms`.

**Fix.** `lag_ms` of scores and reads has only the entity's own partition, as in 0.4.0. The mark stays. A refusal would leave `keyed_by_entity` with no use.

**Test.** `KafkaStreamingTest.aKeyedTopicRefusesOnlyTheLaggingPartitionsBorrowers`.

**Cost.** An answer does not say how far the other partition is behind.
