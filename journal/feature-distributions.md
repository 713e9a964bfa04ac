# A feature's distribution

Monitors give drift only for a model with a holdout and live traffic. The console was to show it for any feature.

| Option | Verdict |
|---|---|
| Sketches kept as rows arrive | Not built: it taxes every event, and a window's value moves without any row. |
| The decision log's requests | Not built: a feature that no model uses has none. |
| One sample of today's keys, read on each day | Not built: new entities would count as nulls on earlier days, so growth would pass for drift. |
| Each day's least hashes in each shard, as a small training set | Chosen. It costs nothing while unused, and the days share most entities. |

Eight days of a derived feature took 141 to 302 ms with 200 keys, and 208 to 321 ms with 200,000, in four calls each on three cold nodes and a busy machine.
The walk for a sample passes keys that had no row yet, so a table that is younger than the day asked for can cost more. That was not measured.

The first version sampled `Plan.tableIds`, which leaves out tables with a composite key, so it refused their features. The browser test found that.
