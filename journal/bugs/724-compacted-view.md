# Compaction changed a view's value

**Found by.** A tester (a model).

**How it showed.** A key's last record was a late, older row, and the view served 800 for 400. Earlier times read as missing.

**Cause.** A view passed any hole. But compaction keeps the last offset, and a view serves the latest time.

**Fix.** The hole is an accepted gap. Under `keyed_by_row` the last record is the row's true state, so only reads of times within the gap are marked.

**Tests.** `DatabaseModelTest`. `TopicMishapsTest`.

**Cost.** A view that was behind the cleaner is `degraded` until its gap is filled or closed; under `keyed_by_row`, the present only for `max_future`.

**Limit.** A new view with the default `complete_from` claims nothing of earlier records, and gets no gap for them.
