# A later view's `latest_per` or `newest` was scored on nulls

**Found by** a tester (a model).

**How it showed.** A view had `sum of balance, latest_per: loan_id`, and summaries were written. A second view's `max of days_past_due, latest_per: loan_id` read as 93, while the model and training got null, unmarked, until the next upkeep.

**Cause.** A summary was asked only for measures. The measure of such an aggregate is the choice of rows, which both views share, and the rows kept only the first view's fields.

**Fix.** A summary's footer lists its fields, and it serves an aggregate only if it has them all. The second fold throws if it would read another. A summary that lists none proves only the fields that its measures name. The list follows the index, where 0.5.0 and 0.6.0 stop reading, so it needs no level. Distrusting old summaries altogether was simpler, but each restarted node would have scored from its runs, at two to three times the cost, until it had written new ones.

**Test.** `SummarisedFieldsTest`.

**Cost.** A node of this release does not take an older node's summary, and writes its own, until both are upgraded. After its restart it writes one supplement for such aggregates.
