# A node that returned was sent its log at full speed

**Found by** the developers, on separate machines.

**How it showed.** A survivor sent 100 MB/s of log, and 15 to 50% of scores were refused for 20 s.

**Cause.** `FetchServer` read the log at no rank.

**Fix.** A supply that leaves the copy still behind is upkeep, and pays for its CPU and its bytes. The last one is not, nor is any while the shard's writes have waited for half a second, since they may need that copy.

**Test.** `FetchServerTest`.

**Cost.** While scores are late, a copy takes longer to catch up.
