# A plain failover stored an accepted write again

**Who found it.** A tester (a model).

**How it showed.** A primary was killed with writes accepted and unanswered. Another client read their rows and corrected them. The node that had taken the writes then sent them again, which undid 8 of 120 corrections.

**Cause.** A write with a `Furrow-Deadline` was sent again once its epoch had ended. That shows that it won't be accepted later, but not that it never was.

**Fix.** The node sends it again under [the same id](952-client-retry-undoes-correction.md). Writes without the header now outlast a failover too. `ShardHost.carryOn` is the one place that repeats a write.

| Failed or rejected | Why |
|---|---|
| Ask the new primary, which remembers its last receipts by deadline and checksum | It was built, and cured this case. It knew nothing after a restart or a split, nor of a client's retry, so the ids replaced it. |
| Never send it again | The client would, after waiting its deadline out. |

**Test.** `ShardHostTest.aWriteWithAnIdIsStoredOnceWhetherOrNotItsDeposedPrimaryHadAcceptedIt`.

**Cost.** Until an upgrade from 0.4.0 is finished, writes have no ids, so such a write gets `outcome_unknown`.
