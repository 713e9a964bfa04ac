# A write that the network held up undid a correction

**Who found it.** A tester (a model).

**How it showed.** Three writes without `Furrow-Deadline` were pipelined, and held for 8 s in the middle of the first. The node refused that one and stored the others, over later corrections.
The same happened behind a read's body, behind a refused request's, and in a write's own head.

**Cause.** The node took a stall as a fact about one body. It is one about the connection.

**Fix.** A connection that stands for 5 s inside any request ends with that request. A head now has 5 s, and not 10. Nothing starts behind a change that got `unavailable` either,
since a cut-off node works through a pipeline at 3 s a write, and would store the rest on its return.

**What can't be fixed.** A whole request without the header that is delivered late. Take two runs: in one, a proxy holds "amount 100" until after a correction to 5. In the other, the caller corrects to 5 and then back to 100.
Every node gets the same bytes at the same times, and the right answers differ. Only the sender knows, and the header is how it says so. Requiring the header would refuse every plain caller, Feast's pushes among them.

**Tests.** `WriteOrderTest.noWriteIsStoredThatWasHeldUpInOrBehindAnotherRequest`. `aWriteWhoseBodyStallsIsRefused` used to expect the connection to take another write, which is the bug; it now expects it to end.

**Cost.** Such a caller connects again.
