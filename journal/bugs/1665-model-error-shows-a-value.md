# A model's error showed a restricted value to every token

**Found by** a tester (a model). A graph looked up a code that was out of range, and ONNX Runtime's message quoted it. That reached other teams through a score, a search of decisions, status, monitors and the model's page.

**Cause.** `OnnxSession` put the runtime's words into the refusal, and `Refusals.withoutValues` knew only how Furrow itself quotes an input.

**Fix.** The refusal has none of the runtime's words, even for its caller, who need not be a reader. The other refusals of the evaluator and the scorers were read, and none quotes a stored value.
`QuotedValues` cuts the words from decisions, gate and monitor results, moves and audit entries that earlier releases stored, as each is read.

A new tester (a model) found them in a monitor's `action` too.

**Left.** The first answer of a change that is retried under its key across the upgrade is not cut. The old bytes stay in the decision log until the entity is purged, and in the registry's log and annex, where they have no key.

**Tests.** `UnrulyModelsTest.aFailureQuotesNoValue` and `QuotedValuesTest`.
