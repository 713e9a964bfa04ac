# A second Python call imported the rest of a reader

**Found by** a tester (a model).

**How it showed.** A call was refused for an argument, and its repeat published 479,104 of 1,200,000 rows. A patch after its dry run succeeded with none.

**Cause.** The first call had read 32 MB, and an Arrow reader does not say that it was used.

**Fix.** `_once.py` remembers every stream that a call has opened, and refuses it the second time, unless its class is named as a table or a frame. A DuckDB relation is run anew, since one that was fetched from went on from there. If it scans Arrow and comes a second time, it is refused. At first it passed if two counts agreed, but a new tester (a model) joined a spent reader to a table, and 100 of 1,000 rows were published. No count can tell. A patch of such a stream without rows is refused.

**Tests.** Four tests in `test_streams.py`.

**Cost.** A stream of an unknown class that could start anew must now be made anew. What other code has read from a reader can't be seen, since Arrow's interface has no position and no count.
