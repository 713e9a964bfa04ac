# One request counted several times in gates and monitors

**Found by** a model, by reading the code, and by `RivalsTest`, which once counted 102 of 100.

**Cause.** Every attempt is logged: a client's hedges and retries, a forwarding node's hedges, and a denial that a node runs again to confirm it. That test has no client's hedges, so it probably met the last. Nothing tied them together.

**Fix.** The first 32 of a decision's 48 random bits are those of its request. They come from its `Furrow-Call-Id` and body, or else from the node that took it, and from level 5 go with a forwarded score.
`Attempts` takes one decision for each, an answer before a refusal. The log's format is the same.

**Rejected.** Merging like requests that lie close together, since real ones can be alike. Marking only the hedge, since the first attempt may never be logged.

**Tests.** `RivalsTest.theAttemptsAtOneRequestCountOnce`, which counted 300 for 100, and `QuestionTest`.

**Cost.** A header and a checksum of the body for each score, and five bytes when it is forwarded. Hedges of 0.4.0's clients still count twice.
