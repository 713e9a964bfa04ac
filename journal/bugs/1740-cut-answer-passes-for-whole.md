# A cut answer of the object store passed for a whole one

**Found by** two testers (models), with a proxy before SeaweedFS.

**How it showed.** A connection broke after the status line of a listing. Twice in a row, that made the collector delete the only copy of old history. Once was enough for a restore to bring back an erased borrower or take an older point,
for a purge to end early, for a chapter to skip the one before, and for an import to publish 1,000 of 1,300 files. A cut read was called "lost or damaged", and a cut body was not retried.

**Cause.** The JDK takes the end of the stream for the end of the headers, and the SDK reads an empty body as an empty last page.

**Fix.** Every client has `WholeAnswers`. A body must have a length that it reaches, or chunks. A page must say that it is the last, or name the next. Anything else is retried, four times in all.
Cutting each kind of answer at each byte showed three more cases that were refused without a retry: a cut `Last-Modified`, a cut `ETag` of a part, and any failure once the SDK's circuit breaker had opened. The breaker is now off.
The check that an export's folder is empty reads on until it meets an object or the last page.

**Tests.** `WholeAnswersTest`; `FaultyArchiveLinkTest`.

**Cost.** A store that ends its answers only by closing the connection can't be used. While the store is down, each call makes all four attempts.
