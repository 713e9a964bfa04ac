# A slow name lookup held the Java client past its limit

**Found by.** A tester (a model).

**Showed.** With one node dead and lookups of 5 s, a score with a limit of 1 s took 4.9 s, beside two sound nodes.

**Cause.** Netty looked the name up on the loop that has the timers and the other nodes' connections.

**Fix.** `Pool` looks it up on another thread, and connects to the address.

**Tests.** `SlowNamesTest`.

**Cost.** Two changes of thread for each new connection.
