# Scores of one giant borrower held up the others, and rollbacks

**How it showed.** With 3% of requests for one giant borrower, 45% of the other scores missed their second, and a rollback through the same Java
client took 6 s.

**Cause.** Such scores waited for seconds in a line of 256, each holding its connection. The client sent all of a loop's scores for a node over
eight connections, and changes waited in the same line.

**Fix.** A node refuses a slow request at once if 16 of its team's are under way, and the oldest has taken a tenth of the new one's
`Furrow-Timeout`. The client no longer counts a connection among the eight once it has been held for 100 ms. Lookups, rows and other calls have
connections of their own, and lookups a limit of their own.

**A failed attempt.** Refusing by the line's length times the usual length of a job left 47% of the others missed, on a busy machine. Probably too few
jobs ended in time to give that length.

**Tests.** `SlowScoresTest` and `SlowRequestsTest`.

**Cost.** More connections from a client whose scores are slow. A score that shares a write with a slow one still waits for it, or for its hedge.
