# A plain failover stored an accepted write again

**Who found it.** A tester (a model).

**How it showed.** A primary was killed with writes accepted and unanswered. Another client read their rows and corrected them. The node that had taken the writes then sent them again, which undid 8 of 120 corrections.

**Cause.** A write with a `Furrow-Deadline` was sent again once its epoch had ended. That shows that it won't be accepted later, but not that it never was.

**Fix.** The node first asks the new primary. Each copy remembers the receipts of its last writes, by deadline, length and checksum. If the write was accepted, its caller gets that receipt.
It is sent again only if the copy's memory is complete and lacks it, and otherwise gets `outcome_unknown`. Writes without the header now outlast a failover in the same way. `ShardHost.carryOn` is the one place that repeats a write.

| Rejected | Why |
|---|---|
| Never send it again | The client would, after waiting its deadline out. |
| Store the repeat only if its rows have no equal version since some instant | A caller that writes A, B and A again would lose the last, if that instant is a little early. |
| Ids of writes in each store | They would be part of every manifest, snapshot and split. It is still the cure for a client's own retry. |

**Test.** `ShardHostTest.aWriteWithADeadlineIsStoredOnceWhetherOrNotItsDeposedPrimaryHadAcceptedIt`.

**Cost.** A checksum of each HTTP write on each copy, and one call in a failover. A primary of 0.4.0 can't be asked, so during an upgrade such a write gets `outcome_unknown`.
