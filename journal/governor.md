# One governor for a node: a first attempt

Overload has two collapses. Too many requests bring every answer a second late, and scores over several entities can starve a stream until none is answered.

## What it has
- `Governor` (pure): cuts the loops' share of time while a reader's `Backlog` or applying loses ground on a node short of CPU. It replaces `WritesFirst`; `CpuWait` becomes the sensor `CoreTimes`.
- `Door`, `FairQueue`, `Overload`: admitted work goes first and no loop sheds it; the whole loop is judged, and cut to 6 ms. The pools still shed.
- `DoorWindow`: limits requests under way by the queue time that replies carry (`TIMED_CALL`, 69, level 6).
- A part checks lag first. `LaggingParts` asks a part that was just stale before the others: one cheap call, not none, since only its shard knows.
- Retries after 429 or stale share the races' budget. Pings are 100 ms apart. One loop on a one-core node.
- `Furrow-Shed` header, a throttle in both clients, and newest first after 15 ms in the Java client.

## Measured: six one-core nodes, four entities, ONE team, one run each
Answered/s, and p99 in ms. The new runs cover 10 s with the onset; 0.5.0's cover the 10 s after the first 3. No wrong answer.

| Load | 0.5.0 | A: two loops, first controller | B: one loop, second controller |
|---|---|---|---|
| Plain, 13,000/s | 9,623; 992 | 10,387; 339 | 9,478; 122 |
| Plain, 26,000/s | 11,752; 945 | 10,321; 501 | 10,463; 105 |
| Java, 13,000/s | not run | 11,755; 266 (no throttle) | 12,202; 180 |
| Java, 26,000/s | not run | 12,099; 553 (no throttle) | 16,028; 148 |
| Flood and 8,000/s | 0 from the 11th second | 0 from the 15th | 4,280; 266; lag 1.0 s, for 20 s |
| 10,000/s | not run | 2,448 refused in 4 s | 136 refused in 4 s |

From A to B we changed several things at once, so no gain is known by itself. **In B's sampled log of n0 the share never fell below 1.** So the window and the single loop may be what kept the stream fresh; the cut of the share is shown only in simulation.
A cold Java client at 5,000/s missed 6,240 (A) and 10,833 (B) in its first 8 s, with the driver 0.4 s late. 0.5.0 was not tried there.

## Two loosened checks hid two faults

- A burst that came 100 ms after an overload was refused, since a door remembered the overload for a second. It now forgets after 75 ms of calm, unless it has nothing to spare.
- With a busy reader and 60 equal teams, the simulated p99 grew from 260 to 670 ms. Admitted parts went by their teams' turns, and the team that was a few jobs ahead starved. They now go oldest first,
  which alone gave 24 to 256 ms. The rest was doors that earned their patience again; with the memory above it is 21 to 26 ms after the first three seconds.
