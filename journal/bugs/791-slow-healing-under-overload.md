# A cluster had not healed a minute after an empty or old disk

**Found by** a tester (a model), once for each kind of disk, on a machine that was overloaded several times over. No log was kept. **Not repeated, and so still open.**

**Attempts.** Each kind healed in time, once, on a machine that was overloaded fivefold or more. An earlier run with an empty disk did not, but is void, since the checkout was being edited and rebuilt as its node started.

**A lead.** It may only be slow. On two saturated cores, a node with an empty disk was whole again after 25 to 49 s in each of six runs. In the quickest, it took 7 s to start, 5 s to follow the registry, 6 s to get its seat, and the rest to warm up.
The warm-up yields to other work, and the node is not ready without it.

No test is marked as expected to fail, since none fails every time.
