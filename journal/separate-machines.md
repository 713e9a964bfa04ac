# On separate machines

## The questions

Runs on one machine of 32 cores left these. Each is asked on the fewest machines that can answer it.

| Question | Why one machine can't say | Machines |
|---|---|---|
| Do three nodes hold `harrow` at 40,000 requests/s for ten minutes, and through the loss of one? | [It failed there](second-round.md) with a late driver, and [the broker's writes stalled the shared disk](disk-stalls.md). | 3 of 8 cores, two drivers and a broker |
| Does a request on 12 and 24 nodes cost what it does on 3? | [Packets, connections and memory are level up to 24](groups.md), but those nodes lacked cores at a fortieth of a useful load. | 24 of 3 cores, split up again for the smaller sizes, and a driver for every three |
| What rate of `fraud` do 96 cores hold, and through the loss of a machine and a zone? | [It ran on 6 cores](fraud-benchmark.md), with every key local. | 12 of 8 cores, drivers and a broker |
| Does scoring hold while 3 nodes grow to 12 and shrink again, and beside a backfill of 2 B rows? | [Growing to 6](splits.md#measurements) missed requests on shared cores and one disk. | The same 12 |
| Does the history checker pass on 300 nodes? | [They took 45 cores](large-cluster.md#memory-and-cpu) under its load. | 9 of 8 cores, and one for the checker |
