# A quiet node took a signing key that the issuer had withdrawn

**Who found it.** A tester (a model).

**How it showed.** 80 s after the withdrawal, a newly signed JWT made an administrator's token on each node that had seen no JWT meanwhile.

**Cause.** `IssuerKeys` began a fetch only when it was asked, and answered with the old keys meanwhile, for up to an hour.

**Fix.** Keys count only within a minute of a fetch that has ended. Otherwise the request waits for one. If that fails, the old keys count as before, for an hour.

**Rejected.** Fetching on a timer. A node that wakes from a freeze would still answer before its fetch.

**Second attempt.** A tester (a model) then got 503 for an upload of 65 s. A request is authenticated again once its body is in, and that did not wait for a fetch. It does now.

**Tests.** `IssuerTest.aWithdrawnKeyCountsForAMinuteAtMostHoweverQuietTheNodeIs`, and `SlowSignOnTest`.

**Cost.** The first JWT after a quiet minute waits for the issuer, up to 5 s. A busy node fetches every 30 s.
