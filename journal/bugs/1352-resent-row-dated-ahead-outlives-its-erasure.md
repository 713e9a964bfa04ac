# An erased row that is dated ahead comes back if it is sent again after a recovery

**Found by** a tester (a model). **Open.** Bug 1143's fix caused it, and stays, since that bug lost confirmed rows.

**Cause.** A repeated erasure keeps its own time, and spares a row that is both dated and accepted after it. The first sending was in the lost time, so the nodes can't tell this row from a returned key's.

**Not tried.** The archive has the first sending, so the confirmation could compare rows with it. The guide now says to leave such rows out.
