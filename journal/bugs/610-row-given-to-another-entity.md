# A change feed's update gave a row to another entity, and the first kept it

**How it showed.** A payment of 100 was updated from borrower 1 to borrower 2. Both sums were a plain 100. A stored view's first entity kept its row likewise.

**Cause.** We read Debezium's flattened records, which hold only the row's new state. Its envelope, with `before`, has no entity at the top level and is a bad record.
An id need only be unique within its entity, and a view's row has none. So "insert (1, 7), update it to (2, 7)" and "insert (1, 7), insert (2, 7)" are
the same values, and borrower 1's right sum is 0 after one and 100 after the other. No rule over those values decides it.

**Fix.** A table takes `__deleted: false` only if it declares `fixed_entity: true`. Otherwise a call is refused, and a record is rejected under a `deletion` gap,
because the row may have left any entity. That reason goes before any other fault of the record. Deletions are applied as ever, and a replay keeps the partition's order.

| Option | Why not |
|---|---|
| Retract the id in every other shard | It is wrong where ids are per entity, and multiplies each write by the number of shards. |
| Trust a record whose key holds the entity | Topics are often keyed after the connector, to get `keyed_by_entity`. The key then changes with no deletion. |
| Mark only the record's own entity | The one that it left may have the row from a load, or from 0.3.0. |
| Read the envelope, and retract at `before` | It is right, and not built: a new format for JSON and Avro, and two rows in two shards for each reject and replay. Flattened feeds would still need the declaration. |
| Presume the line for tables of 0.3.0 | That keeps the wrong value for just those who have it. |

0.3.0 can't store the line, so its change feeds are rejected from the upgrade until it is applied. These rejects therefore never count as a flood: scores go on, `degraded`.

**Tests.** `RejectMarksTest`, for a source and a view, over Kafka and HTTP. The former test wrote straight to a shard, below where the rule now is.

## Rows that moved under 0.3.0

They stayed with both entities, plain, once the line was declared. Yet a team may declare it just after mending its connector. So on a table from before the upgrade the line opens an accepted `moved` gap
over the earlier history. Later loads fill it, or the team closes it. Earlier loads don't, since one may hold the row at its former entity. `WholeOrMarkedTest` has a source and a view.

## What can't be decided

Take world A, where ids are per entity and the database inserts (1, 7) and then (2, 7), and world B, where it inserts (1, 7) and updates it to (2, 7). Let the topic be keyed by the id alone, or by the entity after the connector.
Every record then has the same key, value, partition and offset in both. Any rule, at any cost, gives both the same answer, and borrower 1's right sums differ.
A check across shards for an id under two entities would thus mark every sound table whose ids are per entity. A view's rows have no id to check.

| Case | Default |
|---|---|
| An update, and no declaration | Refused, and over Kafka the whole table is marked. |
| A false `fixed_entity: true` | Served. It is B with the team's word that it is A, and that word is the only input that tells them apart. |
| A change feed of 0.3.0, from the upgrade until its first update over Kafka or its declaration | Served as 0.3.0 served it. That release stored nothing of `__deleted: false`, so the table is the same bytes as a plain source's. The only sound mark would be on every streamed value of every upgraded cluster. |
