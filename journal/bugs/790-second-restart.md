# With one member of three down, a second's restart kept the registry down

**Found by** a reader of the project's records (a model).

**Cause.** A member that starts can't tell its disk from an old copy, so it waits for every other voter.

**Fix, for a planned stop.** The member stops all its Raft messages, and then tells one other member its term and last entry. That one hands this farewell to the next process that starts as that voter, and drops it when yet another starts.
No process passes its gate without asking the keeper, so nothing was promised in between. If the disk reaches the farewell, it has forgotten nothing, and plain Raft is safe.
There is only one keeper, or a process could pass on one's word while the other's went stale. The exception is an operator's `disk-is-intact` that wrongly says that the keeper is gone.

**After a crash no fix is possible.** Take two histories in which n1 hears nothing from n2 or n3 after a moment T.

1. n3 is down. n2 crashes at T, and starts again on its own disk.
2. n1 is cut off at T, when n2's machine is copied. n3 had only been cut off, and now commits writes with n2. Both stop, and n2 starts on the copy.

n1 and n2 have the same bytes in both, and get the same messages. To serve in the first is to lose acknowledged writes in the second, which has only one old disk.
A closed port proves nothing, since a firewall gives the same. Nor does the identity folder, which may be put back with the machine.

**Tests.** `SecondRestartTest`. Its last case is the second history.

**The first fix failed one time in three.** A leader took as keeper any voter that had confirmed an entry in the last 1.5 s, even one that had just gone down. Now the keeper is the first to answer. CI found it.

**Cost.** Two calls at a planned stop, of up to 1 s each if nobody answers. It takes level 5.
