# An update of Java changed a committed read

**Found by** a tester (a model). The fix of [732](732-london-week-has-six-days.md) caused it, and no release had it.

**How it showed.** A week's count in `Europe/Chisinau`, with both times named, was a plain 1,012 on Java 25.0.2 and 1,008 on 25.0.3.

**Cause.** The catalog had only the zone's name, and each node asked its own Java for the rules.

**Fix.** `LocalDays` is stored with the rules that the leader knew at a feature's definition, or when an import began.

Those rules went stale when a law changed. Now each node reports a zone whose rules its Java has from a later release of the database, and they count from that entry on, as in [1270](1270-older-features-count-days-in-utc.md).
An older Java undoes nothing. No input tells of a law that no node's Java knows.

| Weighed | Why not |
|---|---|
| Ship the rules with Furrow | They would change with its releases instead. |
| Mark the values until a new version | Furrow knows the right value. |

**Test.** `LocalDaysTest.storedDaysOutlastAnUpdateOfJavasRules`, and `LoadedTwinTest.aNewLawCountsFromWhenItIsKnownAndNoOlderJavaUndoesIt`.

**Cost.** Each feature with a zone repeats its rules in JSON. Memory shares them and logs deflate them, but `/v1/catalog` was 9 MB with 5,000 features in London.
