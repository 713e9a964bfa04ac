# A plain source's correction loses in a grown topic

**Found by.** A model, while fixing [720](720-grown-topic.md).

**How it showed.** An event and its correction lie in two partitions, and a backlog stores the event last.

**Cause.** A source without `fixed_entity` keeps no provenance, so the version that is stored last wins.

**Fix.** None yet. Declaring `fixed_entity` cures it. To note every event would [nearly triple](604-deletions-by-offset.md) a narrow row's bytes, and add a lookup to each. Notes only from the growth on would miss a topic that grew before the table read it.

**Tests.** `TopicMishapsTest` has the expected failure.
