# A monitor rolled back a sound version

**Found by** testers (models), three times: for malformed requests that got 503 in a lag, for requests in a restore's gap, and for nulls in requests that had been refused as stale.

**Cause.** A request was judged by its refusal's code, and a replay's failure was always the version's. Values that no model had got went into the sample.

**Fix.** The rule of [760](760-monitor-passes-a-refusing-version.md). A refusal that the rival shares is left out, and the other checks see only what the version answered. The search goes further back to make up for those left out.

**Test.** `RivalsTest.aLagThatBothMeetCountsNeitherAsErrorsNorAsNulls`.
