# Refusals filled a loop's round

**Found by** the whole suite on a machine at a load of 60 to 100. In `OverloadTest`, 256 connections that pipeline without end got no refusal from the door in a minute.

**Cause.** That node had 32 loops, and we could not repeat the time-out on four cores, with 2 loops or 32. On 32 idle cores it failed every time, and was no fault: the node answered 350,000 a second, a probe took 3 to 27 ms, and the room in memory refused the rest.
The test had relied on a node's starting with one loop. But looking for the cause, with two loops, showed this fault.
Once a flood has all the room for requests, the rest are refused before they queue, four at a time on each connection. Sending those four resumed the connection within the same round, and so on through all that it had read.
A round then took 0.1 to 1 s, of which the queue got 1 ms. With 2,885 requests waiting, one or two were served in each 100 to 200 ms. The door judges an overload when requests join, so it hardly ever did. The flood was not hidden in the sockets.

**Fix.** A connection that resumes goes on in the loop's next round. In the same flood, the door then judged every 75 to 130 ms, and 11 to 160 requests joined each time until it shed. Such refusals can still take most of a loop's time until then.

**Test.** `OverloadTest` now asks for any 429 from the usual node, and for the door's own from a node of two loops. It passes without the fix on four cores, so the figures above, from a log of the door's reviews, are the evidence.

**Cost.** A pipelining caller that was paused waits one more round.
