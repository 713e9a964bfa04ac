# A change that its caller had given up on landed later

**Found by** a tester (a model). `furrow promote` timed out at a frozen node. Its user promoted elsewhere and then rolled back. The node woke and promoted again.
An abandoned `gate record --pass` likewise beat a later `--fail`.

**Cause.** Only rows had a deadline. A node's 10 s for reaching the registry began when it got to the call, and the leader checked nothing.

**Fix.** A proposal carries a deadline, and `Registry.decide` refuses a later one. It looks up the idempotency key first, so a late retry still gets the first answer, and the key does not keep this refusal.
`TimelyChanges` is the way in for callers' commands. It takes the earlier of `Furrow-Deadline` and 10 s from now, and hands on nothing whose connection has closed or that may have waited out a freeze.
The Java and Python clients and the console send the header. A client that ends without the registry's verdict waits out its unanswered attempts. A gate's run is now bound to its key by a digest of the request, so two nodes can't both record it.

**Rejected.** Waiting out the deadline after a success too, as rows do: the key already stops the other attempts, and a rollback would take 15 s whenever a node failed.

**Left.** Killed clients, publishes and gates' runs, until [996](996-abandoned-gate-run-lands-later.md). A leader of 0.4.0 overlooks the deadline.

**Tests.** `IdempotencyTest.aDeadlineStops…`, `UnseenMovesTest`, `FurrowClientTest.aChangeThatEndsWithoutAVerdictCanNoLongerLand` and `test_changes.py`.

**Cost.** A client's first change in 10 s asks for the time first. Changes get 503 for a second after a freeze. A publish whose connection closes is not finished.
