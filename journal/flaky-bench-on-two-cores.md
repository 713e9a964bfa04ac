# `BenchTest`'s simulated days answered nothing on two cores

**Found by** the first run of the whole suite on two cores. It failed again alone.

**How it showed.** Every measured score was refused as stale, so nothing was checked.

**Cause.** Three restarted nodes must read 3,150 events a second from the start. The optimising compilers of the nodes and the broker took a sixth to a third of both cores, and the stream fell 10 s behind.

**Fix.** On fewer than eight cores, this test's nodes and every local broker run with only the quick compiler and the serial collector (`SmallMachine`). The test then took 120 s instead of 200.
The fault checker's own JVM stops optimising there too. Larger machines are not affected.
