# Tests that had been loosened

**Who found them.** A reader of the history (a model).

| Test | Had become | Now | What the product needed |
|---|---|---|---|
| `ArchiveTest` | Two files might be stored twice. | None may. | [Turns at an upload](805-two-uploads-leave-two-objects.md) |
| `ObjectStoreTest` | Four racers for a key in S3 | Eight, for each of five keys | SeaweedFS tells the losers one at a time, after ever longer pauses, which is why it failed now and then. A put that times out now looks whether its key is taken. |
| `WitnessesTest` | An operator vouched for all three members. | For the two that did not lead, and so have the shorter logs | The member with the longest log still waited for the witness, and nobody else could be elected, which is why it failed now and then. It now stops waiting once most members are past their gates. |
| `EvaluatorModelTest` | Two seeds for live folds | Six, with a third of them busy | Nothing |
| `WorkersTest` | Watched for 3 s | Also for a minute, in a JVM that is told of two cores | It then failed in one run of three. By reading, a look during a pause of the JVM takes a computing thread for a sleeper. A sleep that is not for a disk must now be seen twice. |
| `GovernanceTest` | Any number of disclosures for a call | `DisclosureCountTest` wants exactly one, for the same nine calls, with one copy. | Nothing. The test was wrong for three copies: a slow one is raced, each that answers gives out values of its own instant, and logs that. |

## Loosened by this release's own fixes

A second reader (a model) found these.

| Check | Had become | Now |
|---|---|---|
| `GapCheck` | It took the mark past a gap on the audit log's word, and never required it. | The log counts only within what the workload loaded and closed. From the load to the close the mark is required, and a marked answer must lack no row. |
| The workload's `Losses` | It closed a gap right after its load, which would have hidden a load that ended no refusal. | It closes 8 s later, and watches for 4 s more. |
| `FurrowClientTest.aChangeLeavesAFrozenNode` | Its client had already asked for the time. | `soDoANewClientsChanges` has the new client too. |
| `UnpurgedTwinTest` | 20 seeds of five entities, a fifth of them judged against a table with no retention | 32 seeds of eight, half of them so judged |
