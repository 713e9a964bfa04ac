# A floor under every gate, and who may read

## Problem

One token could write a gate, pass it and promote a model whose only feature was sex. Any `reader` could see any team's values, retracted ones too, and nothing recorded it.

## Policies

| Option | Verdict |
|---|---|
| Merge a policy's checks into each gate, taking the stricter limit | Not built. The gate's team sets `holdout` and `callers`, so it could pass the policy's AUC on two rows of its choice. |
| Require each gate to be at least as strict as the policy | Not built. A new policy would need 60 teams' edits, and two policies with different `run_by` could not both be met. |
| Judge a policy as one more gate, with results of its own | Chosen. The verdict and standing failures are reused as they are. A run scores the holdout once for each gate. |

The newest result of a check is the one that counts. Had a run measured everything, two teams with a policy each would have voided each other's passes for ever, so a run measures only what is the runner's.
A policy's `adverse_impact` adds a column to the holdout, which would have changed a digest that a gate pins, so each gate digests only its own columns.

## Readers

The rule is one map in the catalog, beside the definitions, since it has no history: today's holds for every instant.

- **Where it is checked.** The node that takes a request was the first idea. One that is behind may not know a new restricted view while the copy that it forwards to does, so the copy checks. A replay waits for a copy that has the last change that the first node knows of.
  Doing the same for reads of now was written and taken out: any time above 0 makes a stale copy count as current. Those reads are within 5 s anyway.
- **Silence opens nothing.** A file without `readers` keeps the rule, and a view's next version inherits it.
- **Building under another name.** A view's or model's owner may name any team in its next version, so both the actor and the named team need the right.
- **Gate results.** Drift's histograms have deciles, which on a small holdout are single values.
- **Not closed.** A score can give a value away, as a linear model of one feature does. That is the choice of a team that has the right.

## The log

Disclosures use the decision log's batching and search, in a table of their own, with one entry for each entity and call. An entry for each call would be smaller, but could not say who has seen one borrower.
Waiting for each entry would put a sync, about 20 ms, in every score that returns restricted features, so only calls about many entities wait.

Three nodes and a Python caller on shared, busy cores, with 300,000 entities of ten features, alternately:

| | Open | Restricted |
|---|---|---|
| A training set of all, four runs | 10.9 to 12.5 s | 11.4 to 14.0 s |
| A read's median, three runs of 1,500 | 1.79 to 2.66 ms | 1.98 to 2.82 ms |
| A score with features, likewise | 1.03 to 1.55 ms | 0.77 to 1.17 ms |

The last row is the wrong way round, probably because the open score always followed a read, so it shows only that the cost is below that noise. With 1.2 M entries, listing one entity's took 50 ms, and the newest 10,000 took 0.6 s.
The main benchmark was not run. With no `readers` anywhere, a score gains two branches, and a forwarded one carries its token's team and roles.
