# A view's retention kept retracted and replaced rows

**Found by** a tester (a model). **Partly fixed.**

**How it showed.** A row of 300 days ago that had been retracted, or dropped by a reload, was still in a file after two purges at 100 days.

**Cause.** Rows went only from under one that stood at the horizon. With none, the answer `missing` would have become 410.

**Fix.** The note says that none of its rows stood, so `missing` is still answered, unless a revert may have brought one back.

**Left.** An entity that has no later row keeps its retracted ones. Files are purged one at a time, so a retraction may go before its row, and live scores would get 410 meanwhile.
Keys that never show `purged`, and an alert on a purge's age, were not tried.

**Tests.** `ExpiredEntitiesTest` and `UnpurgedTwinTest`.

**Cost.** A purge looks up each dormant entity's row.
