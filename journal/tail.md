# The tail on separate machines

## The questions

| Question | Why one machine can't say | Machines |
|---|---|---|
| Where do the slowest 1% of the main job's requests wait, at 40,000 a second? | One machine does not hold that rate, and has no network between callers and nodes. | 3 of 8 cores, four drivers of 8 and a broker of 4 |
| What does each cure take off that tail, by itself, beside an echo? | The stalls are those of the machines' hosts and tunnels. | The same |
| What is missed when a machine loses power and returns, and in the three failures? | The survivors' cores, links and disks must be their own. | The same |
