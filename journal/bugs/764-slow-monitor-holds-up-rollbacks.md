# One team's monitor held up the others' rollbacks

**Found by** a tester (a model). A replay of a very busy key took minutes, while another team's failing version served.

**Cause.** One thread ran all monitors, each to its end.

**Fix.** Two to four run at once, one for each team, and their replays take their team's turn in the shards. After a minute a run settles for 1,000 requests, and after ten for what it has.

**Rejected.** A limit of seconds. A run that is cut short at 100 requests has a PSI of 0.1 by chance, and could roll a sound version back.

**Second fix.** As many slow teams as there are threads still held up the rest, and more threads would break the bound on memory. In `MonitorTurns` the youngest run gives way once it has taken 10 s more than four times what a waiting monitor last took.
The oldest never does, so every slow run ends in its turn. Only the measuring is cut short, and no rollback.

**Tests.** `HeavyMonitorsTest` and `MonitorTurnsTest`.

**Cost.** A run that gives way starts over. A new leader knows no lengths, so each slow team can cost the others 10 s once more.
