# The lag after an outage still counted against sound versions

**Who found it.** A tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A monitor rolled back a model of two entities | Its refusal, made before its parts were gathered, did not ask `Interruptions` | Both refusals are made in one place |
| It rolled back one whose feed caught up at twice real time | The excuse ended once the watermark had passed the outage | The watermark's history is followed back to where the feed stopped |
| A gate failed a candidate with a new stream | The holder had answered those requests, so no refusal told of the outage | A replay asks too |

**Rejected.** Excusing every lag after an interruption. Each start of a node would then blind it for five minutes.

**Tests.** `OutageLagTest` and `InterruptionsTest`.

**Cost.** Within five minutes of an interruption, a stale refusal looks up two past watermarks, or up to 256 if its feed has long been behind.

**After a restart** a node had forgotten its interruptions, so its replay could fail a candidate. For a moment that it missed or forgot, it now goes by the registry's outages.
From level 5 on a change of primary is among them, with no length, at most once in 5 s. The registry can't tell a planned one from a failure, so both excuse a feed that stopped just then. `OutageLagTest.thatOutlastsARestart` and `CutsTest` show it.
