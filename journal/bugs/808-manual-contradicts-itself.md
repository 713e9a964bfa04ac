# The manual contradicted itself, and had dropped seven promises

**Found by.** A review of 0.4.0's documents, by a model.

**Cause.** A promise stood on one page and its exception on another. A rewrite for brevity cut sentences that were the only statement of a rule.

**Fix.** The stronger statement was to be made true, and the text corrected only where that can't be done. [The guarantees](../../docs/reference/guarantees.md) now name the exceptions.
Today's behaviour was read from the code and from the other bugs' files. Only rows that name a test were run.

## The contradictions

"True" means that the stronger statement now holds. "Text" means that it does not, and was corrected.

| | The stronger statement | Outcome | Why |
|---|---|---|---|
| 1 | Only erasure and retention end an answer, and a purge changes none. | Purges: true ([709](709-purge-changes-marks.md)). The rest: text. | After a recovery, a restore or a lost object, nobody has the rows. |
| 2 | Reads, replays and snapshots hold forever. | Text | It would defeat an erasure. ONNX's last bits are [the processor's](735-stopped-clocks-and-processors.md). |
| 3 | No incomplete value passes as whole. | A misplaced record: true ([728](728-misplaced-record-unread.md)); a row dated ahead of an erasure is marked too. The rest: text. | No reader sees a record that the broker lost, or can check a confirmation. |
| 4 | The guarantees say where each promise ends. | True | They list what is trusted, and the archive's outages. `keyed_by_entity` and [calls of several entities](710-one-call-several-instants.md) are exceptions no more. |
| 5 | An erasure holds within 5 s, and is final. | The 5 s: true ([774](774-cut-off-node-answers-for-five-minutes.md)). Final: only with an archive. | A folder [can't know](772-restore-revives-what-was-withdrawn.md) what followed it. Older tokens are refused until the operator confirms. |
| 6 | Repeat erasures after a restore. | True | It is the backup guide's first step. |
| 7 | `purged` means that no file has the rows. | Partly: see the README's known issues ([773](773-purged-key-stays-in-files.md)) | The guarantees link to the traces that stay. |
| 8 | A load with erased rows still publishes. | True ([794](794-chunk-around-an-erasure-counts-twice.md)) | A chunk is always staged alike. |
| 9 | A retention ends its older rows at once. | Text | It ends those before its horizon. That moves by committed steps, so that every copy answers alike. |
| 10 | `overloaded` and `unavailable` mean that nothing was stored. | True already | A partly stored write gets `outcome_unknown`. The internal page was wrong. `ShardWritesTest` is new. |
| 11 | One copy on the registry's side serves its shard. | True already | The guarantees understated it. |
| 12 | A restore to a named instant needs no confirming. | Text | It would [read topics by old definitions](705-restore-reads-kafka-by-old-definitions.md), [run an old retention](903-restore-runs-old-retention.md), or revive a token. |
| 13 | The archive restores any instant of 14 days. | Outages and planned stops: true ([711](711-gaps-in-continuous-backup.md)). The rest: text. | Logs need room, a lost object is lost, and to wait for the archive would stop writes with it. |
| 14 | No fresh score needs the archive. | Text | Any number of rows may be retracted, so nodes would have to keep them all. The score gets 503. |
| 15 | Old history is stored once. | Racing nodes: true ([805](805-two-uploads-leave-two-objects.md)). The rest: text. | Copies whose files differ each need their own. It costs only space. |
| 16 | Adding `fixed_entity` mends a change feed. | True ([1261](1261-old-source-cannot-become-a-change-feed.md)) | The apply fetches the history first. |
| 17 | No summary changes an answer. | True of nodes that compute rightly ([1271](1271-summary-of-other-rows.md)) | One that does not also answers wrongly without summaries. |
| 18 | With a node down, scoring goes on and writes pause for 2 s at most. | Text | Speed work. The runbook has the tests' 3 s, and the misses. |
| 19 | Overload is refused to the team that causes it. | It is, but others are slowed: text | Speed work, and [787](787-reads-delay-changes-on-shared-cores.md) is open. |
| 20 | `/ready` means a healthy disk. | True ([1120](1120-ready-on-a-full-disk.md)) | `FullDiskTest` |
| 21 | No node stops by itself, and repair takes 2 minutes. | Text | That is the checker's rule for its own faults. Only an operator can choose between two histories. A lone survivor now mostly goes on ([712](712-last-disk-drops-its-rows.md)); [791](791-slow-healing-under-overload.md) is open. |
| 22 | Every score and refusal is logged. | Text | A feature. Logging a refusal for overload would add to it. |
| 23 | Three machines are half busy at the full rate. | Text | Sizing now has 0.4.0's runs, and the figures say which release they are of. |
| 24 | A record is nearly always readable in 150 ms. | Text | Speed work. The page points to the figures. |
| 25 | A 32-bit float counts by its shortest digits in every client. | Text | Feast's client sends it as the double of the same value. To shorten that would turn a true 1234567.125 into 1234567.1. |
| 26 | Of boosted models with sparse input, only XGBoost is refused. | True already | Only it takes the zeros for nulls. The README was wrong. |
| 27 | Each test that the known issues name is expected to fail. | True | The README's column of tests names only those. |
| 28 | The testing page lists what the checker leaves out. | True | Each of the five subjects is in its workload or in that list. |

## Why these stay text

Each was judged again by reading. Nothing was built for them.

| | What the stronger statement would take |
|---|---|
| 9 | The apply does end older rows at once. Only later steps trail. A horizon that followed the clock would let one clock that leaps ahead destroy rows for good, and `Retention` trails to prevent that. |
| 12 | The archive can't show what happened after a record that it lost. To skip the confirmation would bring back 705 and 903, so the stronger text is the less safe one. |
| 14 | For any number of rows that nodes keep, one more retraction uncovers an archived row. So they would keep all, or a retraction would wait for the archive while scores use the row that it takes back. A 503 is the right answer. |
| 19 | Shares of CPU and disk for each team, which is speed work. |
| 21 | A node that went on beside another history would answer from one of two, and can't know which is meant. The time of a repair grows with the data. |
| 25 | The float 1234567.1 and the double 1234567.125 reach Furrow as the same bytes from Feast's client. |


## The seven promises

Each still held, and had a test. Each test was seen to fail with the behaviour taken out.

| Promise | Guide | Test |
|---|---|---|
| Only its owner can read a backup's folder. | backup | `BackupTest.aFolderThatWasOpenToAllIsClosedToThem` |
| A measured check can't be recorded by hand. | gates | `PromotionTest.measuredAndRecordedChecksCannotStandInForEachOther` |
| Only a model's team gives it its first gate, and only a view's team adds a version. | access | `AccessTest.aTeamCannotTakeOverWhatAnotherOwnsByNamingItself`, for each half |
| A promotion warns if only its own team vouches. | gates | `GateOwnershipTest.aPromotionSaysWhenOnlyTheOwnerMeasured` |
| A training row from between a loss and its finding is `_degraded`. | training | `GapsTest.aRowThatWasServedBeforeTheGapWasFoundKeepsItsValueAndIsMarked` |
| A revert reopens a filled gap. | gaps | `GapsTest.aLoadHidesAGapOnlyWhileItIsPublishedAndNoEarlierInstantChanges` |
| Python's `register` refuses columns unlike the manifest's. | python | `test_swapped_columns_are_refused` |

## The commands

The guides' tests type every `console` block, and `ReleaseTest` runs the demo. These are the rest:

| Commands | Run |
|---|---|
| The README's first model; `./furrow release`; the `init` for Kubernetes | Once, from the release archive |
| `pip install`, from the wheel and from git | Once, with the dependencies there already |
| `fraud.py` | By `RealModelsTest` |
| `init --restore s3://... --archive s3://...` | `ContinuousBackupTest` restores from SeaweedFS. Never from Amazon's S3. |
| `docker build` and `kubectl` | **Never,** for lack of an engine, as the guide says |

**Cost.** None but [1120's](1120-ready-on-a-full-disk.md).
