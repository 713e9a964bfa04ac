# An erased row that is dated ahead comes back if it is sent again after a recovery

**Found by** a tester (a model). **Open.** Bug 1143's fix caused it, and stays, since that bug lost confirmed rows.

**Cause.** A repeated erasure keeps its own time, and spares a row that is both dated and accepted after it. The first sending was in the lost time, so the nodes can't tell this row from a returned key's.

**No rule can be right.** Take a row that is dated ahead, and sent before its key's erasure.

| History | After the archive's last point | Truth |
|---|---|---|
| 1 | Nothing | The row is erased. |
| 2 | The same row is sent again, and confirmed. | It counts, being dated and sent after the erasure. |

Both leave the same disk and archive, and the operator sends the same row after the recovery. So even a comparison with the archive's first sending would lose a confirmed row in the second. No fix was built. Only the operator knows, and the guide says to leave such rows out.

**Test.** `ErasedViewsTest.itAlsoTakesARowDatedAheadThatIsSentAgain` is expected to fail.
