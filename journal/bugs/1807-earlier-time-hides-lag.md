# An earlier event time hid a stream's lag

**Found by** a tester (a model).

**How it showed.** While a change feed was stale and scores were refused, a score set of yesterday gave 9,100 for 91, unmarked, and a read said `lag_ms: 0`.

**Cause.** The time from T to now was taken off the lag, although unread changes may be of any date. `ago` already knew that, but forgot which part of its lag was a stream's.

**Fix.** An earlier event time follows the rule of `ago`, for every stream: a plain one may hold late rows and corrections too, and one value should not be marked by one spelling and plain by another. It counts from level 7.
A second tester found that this marked all the past of a retired stream for good, since its lag only grows. So a retired or stopped stream counts with the lag that it had at its end.

**Test.** `EarlierTimesTest`.

**Cost.** A read of the past is `degraded` while its stream lags by over 5 s, even if nothing unread is that old.
