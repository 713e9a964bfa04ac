# Another publication's heartbeats vouched for a table

**Found by** running a tester's script again.

**How it showed.** A schema left its connector's publication, lost a row and came back. The sum was a plain 9,100 for 100.

**Cause.** The table was followed under a second publication too. Each connector gets all heartbeats of its database, and those of the second reported nothing.

**Fix.** A heartbeat judges and reports its tables under every publication that follows them. Storing the connector's own would be exact, but the tables of 0.6.0 don't have it.

**Test.** `HeartbeatScriptTest.aHeartbeatSpeaksForTheOtherPublicationsOfItsTables`.

**Cost.** An edit of one publication makes the table stale for the other's connector too.
