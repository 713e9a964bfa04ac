# A database that went back in time kept its lost changes

**Found by** a tester (a model), with the real connector.

**How it showed.** After a restore or a failover with the slot, a lost deletion stayed applied: a plain 100 for 9,100.

**Cause.** Debezium reads on from its old position, and no heartbeat showed that.

**Fix.** Each heartbeat names the one before, the server and the timeline. A hole or a new timeline is a break, and so is a connector's clock that goes back. See [the proof](../change-feed-proof.md).

**Tests.** `ProverTest`, and `DebeziumProofTest.aDatabaseThatWentBackWhileTheNodeWasDownIsMarkedUntilASnapshot`.

**Cost.** One more row is updated with each heartbeat, and the registry gets an entry for each table every five minutes. A failover that lost nothing needs a snapshot or the owner's word too. The catalog has new fields from level 7 on.
