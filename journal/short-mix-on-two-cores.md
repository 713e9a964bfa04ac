# The short mix on two slow cores

**[Partly fixed since](bugs/813-failovers-on-two-cores.md).** `ShortMixTest` failed in each of five runs on two cores of a busy host, each time at its first fault. No value was wrong.

That fault kills the registry's leader about two seconds after the load begins, and restarts it at once. Both cores are fully busy. In a profile of the nodes just then, a fifth was the interpreter,
and a third the JVM itself, mostly compiling and loading classes. Writes are accepted again after about 2 s, which is just past the first deadline of a write that was under way. Its second round takes
1.5 to 2 s more. The later faults, on warm nodes, pause writes for 0.9 to 2.3 s.

| Build | Longest pause of writes | Scores refused |
|---|---|---|
| Before | 6.1 and 5.3 s | 25 and 9 |
| No optimising compiler in the broker and the checker | 4.6 s | 33 |
| Also the serial collector, and [slow writes kept](bugs/361-slow-write-abandoned.md) | 4.0 and 3.9 s | 0 and 8 |

Of the 33, all but one came at the start of the last fault: the topic had not caught up in the 2 s that it gets after all nodes were killed. Nodes that did not verify classes paused writes for 3.9 s too, in one trial.
With 20 s of load before the fault, three kills of the leader still paused writes for 3.1 to 3.4 s, and refused no score. So cold code is only part of it.
The limits, the timing, the workload and the seed are unchanged.
