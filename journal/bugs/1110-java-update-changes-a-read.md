# An update of Java changed a committed read

**Found by** a tester (a model). The fix of [732](732-london-week-has-six-days.md) caused it, and no release had it.

**How it showed.** A week's count in `Europe/Chisinau`, with both times named, was a plain 1,012 on Java 25.0.2 and 1,008 on 25.0.3.

**Cause.** The catalog had only the zone's name, and each node asked its own Java for the rules.

**Fix.** `LocalDays` is stored with the rules that the leader knew at a feature's definition, or when an import began.

| Weighed | Why not |
|---|---|
| Ship the rules with Furrow | They would change with its releases instead. |
| Amend them from an instant on | It would follow new laws, but compiled plans take a feature's window for fixed. |

**Test.** `LocalDaysTest.storedDaysOutlastAnUpdateOfJavasRules`.

**Cost.** Each feature with a zone repeats its rules in JSON. Memory shares them and logs deflate them, but `/v1/catalog` was 9 MB with 5,000 features in London. A feature follows a later law only in a new version, and nothing announces that one is due.
