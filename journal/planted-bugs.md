# Bugs planted for the history checker

The checker has been run against five planted bugs, the first four with an earlier build of it:

| Planted | Reported as |
|---|---|
| A load appears on the shards up to 60 ms apart | P3, and P2, P4 and P8 |
| A node caches the alias for a second | P4 and P5 |
| Promotion ignores the gate's results | P6 |
| The log acknowledges before it syncs | P1, after real power cuts of all machines: acknowledged rows can no longer be read. The shards refuse for good, so no value is wrong. |
| A summary misses a retraction once runs merge across its time | P4, in both of two runs with 18 kills each |
