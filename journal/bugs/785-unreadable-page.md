# An unreadable page gave 500s, and its copy stayed `current`

**Who found it.** A tester (a model).

**How it showed.** A segment was cut short under a node that had served for some seconds. Every score there got 500 until the next scrub.

**Cause.** Compiled code goes on after a fault in a mapping, and the JVM throws `InternalError` when a call next returns. The read and its `catch` were inlined into their caller, so the error came out beyond them.

**Fix.** Each read of a mapping ends with a call that can't be inlined, `MappingFaults.check`. The error then arrives in the `catch` that knows the file, and before the garbage is used.
The archive's cache had no `catch` at all. It now drops the chunk, and fetches it again.

**Rejected.** Catching the error around each read, merge and save, and scrubbing. Every new reader would have to remember, and a scrub of a large copy takes hours.

**Test.** `UnreadablePageTest`. It will also tell if a later JVM delivers the error otherwise. No real bad sector was tried.

**Cost.** One call for each read of a mapping, beside its two atomic updates.
