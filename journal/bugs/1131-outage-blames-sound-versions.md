# The lag after an outage still counted against sound versions

**Who found it.** A tester (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A monitor rolled back a model of two entities | Its refusal, made before its parts were gathered, did not ask `Interruptions` | Both refusals are made in one place |
| It rolled back one whose feed caught up at twice real time | The excuse ended once the watermark had passed the outage | The watermark's history is followed back to where the feed stopped |
| A gate failed a candidate with a new stream | The holder had answered those requests, so no refusal told of the outage | A replay asks too |

**Rejected.** Excusing every lag after an interruption. Each start of a node would then blind it for five minutes.

**Tests.** `OutageLagTest` and `InterruptionsTest`.

**Replaced** by [the rule of 1233](1233-restart-excuses-a-dead-feed.md), which follows no watermark back and needs no node's memory.
