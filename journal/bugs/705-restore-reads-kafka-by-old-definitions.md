# A restore read Kafka under the backup's definitions

**Found by** a tester (a model).

**How it showed.** After the backup, a field was renamed in a table and then by its producer. The restored cluster stored the backlog before the operator could repeat that: a score of 202 for 18,102, for good.

**Cause.** Readers started with the cluster, and an edit reads no record again.

**Fix.** No topic is read while a restore awaits confirmation. A restore to a named instant needs confirming too, if the archive shows that a Kafka table was defined otherwise later.

**Not chosen.** Reading at once, and opening a gap at an edit. The right values are in the topic, and would be given up for nothing.

**Test.** `RestoredTopicsTest`.

**Cost.** Kafka's tables lag until the confirmation, so their live scores are refused as stale, where they were `degraded`. The whole backlog is read by the newest definition, as any lagging reader's is.
