# Three checks had been weakened

| Check | Had become | Now |
|---|---|---|
| Most clocks ahead | By at most 40 s, since a lead took twice its length to wear off. That hid [the leap](bug-035-most-clocks-leap.md). | By 1 to 10 minutes, and no instant may be ahead even then. |
| A 500 | Never a violation | Always one |
| `BenchTest`'s load | Could be published after the last checked answer | The test runs for 20 s, and needs checked answers from after a load. The benchmark no longer finishes an overdue load for it. |

**Tests.** `TimeChecksTest` and `BenchTest`.

**Cost.** `BenchTest` takes 14 s longer.
