# A flood of reads delayed a rollback and a write, on shared cores

**Found by** a tester (a model). Beside 2,000 callers that read the catalog, a rollback took 3 to 6 s and a write 8 to 12. **Not repeated, and so still open.**

| Attempt | Rollback, s | Write, s |
|---|---|---|
| Before the changes below, with the node and its callers on two cores | 1.2 | 1.1 |
| After them, on a machine that was overloaded several times over | 1.8 | 1.7 |

Two causes that would fit were found and fixed: [pools that took the priority of batch work](970-threads-inherit-low-priority.md), and [reads that had as many turns as writes](813-failovers-on-two-cores.md).
Neither is shown to be this one's, and only 256 reads are held back at once. No test is marked as expected to fail, since none fails every time.
