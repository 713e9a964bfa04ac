# Alerts stayed silent

**Who found it.** A tester (a model).

**How it showed.** None fired when every node was dead, for a table's first rejects, or when all scores got 409.

**Cause.** A rule over no series is empty. A counter that appears with its first rejects has no increase. The rule for refusals took only 429 and 5xx, of one route.

**Fix.** `FurrowUnreachable` and `FurrowModelsRefusing` are new. A new counter of rejects fires, and inference and Feast's lookups count as scoring.

**Test.** `verify/alerts.yaml`, which `promtool` runs over made-up series.

**Cost.** A new Prometheus files a ticket for old rejects in its first ten minutes.
