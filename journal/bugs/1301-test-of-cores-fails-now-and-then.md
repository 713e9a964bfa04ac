# `WorkersTest` failed now and then

**Found by** CI, once. It did not repeat in 66 runs, so the cause is not proved.

**Likely cause.** A read that sleeps gives up its core, by design. The test took its spinning reads never to sleep, but the JVM's own locks can put one to sleep, above all while 33 threads start at once.

**Fix.** The test was wrong. It hands in the extra read once the others spin. If that begins, the test fails unless Linux counted a sleep of one of the others, and it fails anyway the second time.
