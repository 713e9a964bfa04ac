# Journal

One file for each key decision: the problem, the options with their numbers, what failed, and why one was chosen. Figures here
are from when they were taken; [docs/figures.md](../docs/figures.md) has the current ones. The code of options that lost is in
[experiments/](../experiments).

| Area | File | Decision |
|---|---|---|
| Meaning | [bitemporal-model](bitemporal-model.md) | Two times, and what to do about late data |
| | [watermarks](watermarks.md) | Watermarks, and reading Kafka exactly once |
| | [read-time-aggregation](read-time-aggregation.md) | Aggregating when a request arrives |
| | [training-sets](training-sets.md) | Stateless pieces, through the serving evaluator |
| | [gaps](gaps.md) | Gaps, and what a table can claim |
| | [lost-records](lost-records.md) | Records that Kafka no longer has |
| | [vanished-fields](vanished-fields.md) | A field that vanishes from a topic |
| | [holes-between-loads](holes-between-loads.md) | Holes between a batch view's loads |
| | [absent-columns](absent-columns.md) | Rows that lack a column |
| | [unknown-keys](unknown-keys.md) | Saying that no table knows a key |
| | [gate-evidence](gate-evidence.md) | Which evidence a gate accepts |
| | [rollback-rehearsal](rollback-rehearsal.md) | Rehearsing a rollback |
| | [entities](entities.md) | Several entity types in a model |
| | [more-aggregates](more-aggregates.md), [loans and months](loans-and-months.md) | Percentiles, modes, sketches, the newest events and computed values |
| | [every-crossing](every-crossing.md) | One place for a window's times, and one test of every aggregate by every way |
| | [loan-query](loan-query.md) | How much of a real loan model can be expressed |
| | [draft-features](draft-features.md) | Trying features before they are applied |
| | [policies-and-readers](policies-and-readers.md) | A floor under every gate, and who may read |
| | [canaries](canaries.md) | Canaries and withdrawal |
| | [reasons](reasons.md) | Reasons for a score |
| | [monitors](monitors.md) | Monitors |
| | [debezium-envelope](debezium-envelope.md) | Reading Debezium's envelope |
| | [change-feed-proof](change-feed-proof.md) | A change feed is current only while it is proved |
| | [whole-transactions](whole-transactions.md) | A change feed shows whole transactions |
| | [unlogged-changes](unlogged-changes.md) | Changes that a database does not log |
| | [flattened-feeds](flattened-feeds.md) | Retiring flattened change feeds |
| Cluster | [timeline](timeline.md) | One Raft group as the clock, and a feed |
| | [registry-state-machine](registry-state-machine.md) | A pure function, and a catalog that holds its own past |
| | [recovery-gate](recovery-gate.md) | Registry members on old and empty disks |
| | [failover](failover.md) | Failing over within three seconds |
| | [shard-replication](shard-replication.md) | Copies without elections, and loads in the log |
| | [wrong-clocks](wrong-clocks.md) | Time that only a majority of all clocks can move |
| | [write-deadlines](write-deadlines.md) | The order of writes, and abandoned attempts |
| | [definition-lease](definition-lease.md) | Going by the newest definition |
| | [lost-majority](lost-majority.md) | A shard that has lost its majority |
| | [waiting-for-copies](waiting-for-copies.md) | Waiting briefly for every copy |
| | [storage](storage.md) | Our own segments |
| | [backup](backup.md) | A backup at one exact instant |
| | [backup-leases](backup-leases.md) | Backups that outlast their lenders |
| | [archive](archive.md) | The archive |
| | [continuous-backup](continuous-backup.md) | Continuous backup |
| | [splits](splits.md) | Splitting shards |
| | [groups](groups.md) | Copies in groups of three |
| | [aligned-partitions](aligned-partitions.md) | Partitions that follow shards |
| | [certificates](certificates.md) | Rotating and supplying certificates |
| | [upgrades](upgrades.md) | Levels, and a registry that logs rulings in place of commands |
| | [stale-listings](stale-listings.md) | Listings on a node that is cut off |
| | [erasure](erasure.md) | What an erasure is |
| | [purge](purge.md) | Purging erased keys |
| | [retention](retention.md) | Retention |
| Interfaces | [serving-path](serving-path.md) | Reaching a shard, ONNX Runtime's version, and other protocols |
| | [score-encoding](score-encoding.md) | CBOR, and what really made answers cheaper |
| | [overload](overload.md) | Refusing work before it queues |
| | [fair-shares](fair-shares.md) | Sharing a node among teams |
| | [restart](restart.md) | Restarting every node under load |
| | [model-isolation](model-isolation.md) | Keeping a model from ending its node |
| | [request-memory](request-memory.md) | Bounding the memory of requests |
| | [decision-log](decision-log.md) | The decision log, and the gate that reads it |
| | [decision-spool](decision-spool.md) | Decisions that outlive their process |
| | [governor](governor.md) | One governor for a node |
| | [slow-nodes](slow-nodes.md) | One verdict of slow |
| | [recovery](recovery.md) | Recovering as soon as the trouble ends |
| | [idle-misses](idle-misses.md) | Misses while cores are idle |
| | [stalled-shards](stalled-shards.md) | A stalled shard stalls only itself |
| | [client-hedging](client-hedging.md) | Hedging in the Java client |
| | [racing](racing.md) | When to race another copy, and what it may cost |
| | [retry-budget](retry-budget.md) | One budget for retries, and cheap refusals |
| | [sick-nodes](sick-nodes.md) | Leaving a sick node |
| | [reading-files](reading-files.md), [lake](lake.md) | Which library reads users' files |
| | [unfinished-exports](unfinished-exports.md) | How an export that was killed shows, to SQL too |
| | [console-and-api](console-and-api.md) | The console, and an API description that stays true |
| | [console-freshness](console-freshness.md) | Nothing stale looks current in the console |
| | [nested-fields-and-protobuf](nested-fields-and-protobuf.md) | Nested fields and Protobuf |
| | [score-sets](score-sets.md) | Score sets |
| | [single-sign-on](single-sign-on.md) | Single sign-on |
| | [feature-distributions](feature-distributions.md) | A feature's distribution |
| Speed | [baseline](baseline.md) | The first figures |
| | [benchmark-oracle](benchmark-oracle.md) | Checking answers while events are in flight |
| | [read-speed](read-speed.md) | Cheaper reads |
| | [reads-in-a-node](reads-in-a-node.md) | Overlapping cache misses, remembered windows, and no generated code |
| | [cold-reads](cold-reads.md) | Mapped files, with a request's disk reads started together |
| | [stored-reads](stored-reads.md) | Stored values beside Redis, and deep windows without a cache |
| | [write-path](write-path.md) | What a node spends besides evaluating |
| | [jvm](jvm.md) | G1, less inlining, and rehearsing before traffic |
| | [pauses](pauses.md) | What a collection's pause consists of, other collectors, and library code that is compiled once |
| | [beat](beat.md) | One sync for each cut |
| | [stream-readers](stream-readers.md) | Who reads a topic, and what reading costs |
| | [memory-tables](memory-tables.md) | Packed rows, so that flushes are fewer and larger |
| | [pacing-loaders](pacing-loaders.md) | Holding loaders back while a node scores |
| | [other-calls](other-calls.md) | Timing every other call |
| | [scaling](scaling.md) | Runs on separate machines |
| | [harrow-benchmark](harrow-benchmark.md) | A benchmark at real depth, its baseline, and its runs on separate machines |
| | [runs](runs.md) | Runs in tiers of time |
| | [settling](settling.md) | Settling identities when rows are written |
| | [real-rows](real-rows.md) | UUIDs, large dictionaries, and ids apart from what folds read |
| | [direct-reads](direct-reads.md) | One batch of direct reads, and a cache of our own |
| | [summaries](summaries.md) | One record a day in place of a month of events |
| | [cold-caches](cold-caches.md) | A score on a cold core |
| | [ingest-cost](ingest-cost.md) | What an event costs, from Kafka to a merged run |
| | [stricter-benchmark](stricter-benchmark.md) | Charging a whole day, and the baseline for speed work |
| | [tails](tails.md) | Recent events in tails, saved by spills |
| | [shared-files](shared-files.md) | Files that copies share |
| | [stream-beat](stream-beat.md) | One beat for all streams |
| | [tree-models](tree-models.md) | Scoring trees in Java |
| | [score-path](score-path.md) | From the socket to the evaluator |
| | [busy-keys](busy-keys.md) | Busy keys |
| | [fraud-benchmark](fraud-benchmark.md) | The fraud benchmark |
| | [one-read](one-read.md) | One device read for a score |
| | [second-store](second-store.md) | What the rebuilt paths gained together |
| | [serving-loop](serving-loop.md) | The serving loop, a second time |
| | [read-misses](read-misses.md) | A score's read waits for memory |
| | [upkeep](upkeep.md) | Cheaper upkeep |
| | [fewer-frames](fewer-frames.md) | Fewer frames, turns and questions |
| | [slowest-requests](slowest-requests.md) | The slowest requests |
| | [second-round](second-round.md) | What a second round on cost gained |
| | [disk-stalls](disk-stalls.md) | Whose writes stall the scores |
| | [third-round](third-round.md) | A third round on cost |
| | [separate-machines](separate-machines.md) | On separate machines |
| | [where-the-time-goes](where-the-time-goes.md) | The main job's time, beside the hardware's limit |
| | [tail](tail.md) | The slowest 1% on separate machines, and what each cure took off it |
| | [truthful-benchmark](truthful-benchmark.md) | A benchmark that tells the truth, and its baseline |
| | [one-pass](one-pass.md) | What a score costs outside the evaluator, and why one loop is cheaper than two |
| | [spare-loop](spare-loop.md) | One busy loop whose bursts a spare takes, and a score's remaining budget |
| | [shared-sockets](shared-sockets.md) | Loops that share their sockets, so that one that stalls holds up next to nothing |
| | [flat-score](flat-score.md) | Where a score's evaluation goes, and why a second path was not kept |
| | [logged-rows](logged-rows.md) | An event's cost from the reader to three tails |
| | [upkeep-once](upkeep-once.md) | Doing upkeep once |
| | [smooth-moves](smooth-moves.md) | Drains and splits under load |
| | [gathering](gathering.md) | Scores that cross nodes |
| | [stream-scale](stream-scale.md) | What a stream costs a node in a large cluster |
| | [fourth-round](fourth-round.md) | What those gained together |
| | [figures-of-0.6.0](figures-of-0.6.0.md) | Every run behind the figures of 0.6.0 |
| | [events-and-upkeep](events-and-upkeep.md) | What is left of an event's cost, beside its floor |
| | [six-steps](six-steps.md) | What each step toward half the CPU gained, copies with roles, the remaining budget, and Redis |
| | [score-waits](score-waits.md) | What blocks a loop, and why as many scores still wait for the disk |
| | [bursts](bursts.md) | Getting a beat's rows out of the scores' way |
| Project | [layout](layout.md) | Six folders, and the node's modules |
| | [one-home-for-each-rule](one-home-for-each-rule.md) | One home for each rule, and the end of level 4 |
| | [ci](ci.md) | Running the tests side by side |
| | [manual](manual.md) | The manual |
| | [trial-of-0.4.0](trial-of-0.4.0.md) | Trying 0.4.0 as a new user |
| Faults | [history-checker](history-checker.md) | The checker, and what it found |
| | [flaky-bench-on-two-cores](flaky-bench-on-two-cores.md), [flaky-training-equals-serving](flaky-training-equals-serving.md), [flaky-lost-nodes](flaky-lost-nodes.md), [short-mix-on-two-cores](short-mix-on-two-cores.md) | The tests that failed on two cores |
| | [flaky-forgeries](flaky-forgeries.md) | Tests whose premises held only usually |
| | [large-cluster](large-cluster.md) | Three hundred nodes |
| | [planted-bugs](planted-bugs.md) | Bugs that were planted for the checker |
| | [twins](twins.md), [every-way-in](every-way-in.md) | Long runs of the tests of values |
| | [bounds-audit](bounds-audit.md) | Routes, decoders and jobs on a small heap |
| | [review](review.md) | A second reading of the speed work |

## Bugs

One file for each: how it showed, its cause, the fix, its test and its cost. Those up to 104 were listed by outside checks of `7a663c9`,
and the rest were found by testers, which were models. The checks on the way to [0.5.0](checks-of-0.5.0.md), [0.6.0](checks-of-0.6.0.md) with its [last ones](last-checks-of-0.6.0.md), and [0.7.0](checks-of-0.7.0.md) have the runs of the promise check, and what the fixes cost. The reported bugs were all [tried again](reported-bugs-at-0.6.0.md) for 0.6.0.

| Bug | |
|---|---|
| [1](bugs/001-first-write-lost.md) | A partition's first write could be lost unnoticed |
| [2](bugs/002-unread-answers.md) | Answers that nobody read gave borrowers each other's scores |
| [3](bugs/003-python-fork.md) | A forked Python client got another borrower's score |
| [4](bugs/004-full-disk-opens-gate.md) | A full disk passed for an empty one |
| [5](bugs/005-two-leaders-in-a-drain.md) | A drain during a split gave two leaders |
| [6](bugs/006-copied-folder.md) | A copied folder got a second vote |
| [7](bugs/007-java-client-write-order.md) | The Java client lost the order of blocking writes |
| [8](bugs/008-replay-restores-old-values.md) | A replay restored values that had been corrected |
| [9](bugs/009-replay-closes-with-nothing.md) | A replay that stored nothing closed its gap |
| [10](bugs/010-start-from.md) | Editing `start_from` undid corrections, and hid compaction |
| [11](bugs/011-restore-loses-late-rows.md) | A restore's gap left out rows that had arrived late |
| [12](bugs/012-two-disks-of-three.md) | Nothing brought a cluster back from its last disk |
| [13](bugs/013-lost-decisions.md) | Decisions vanished in a crash, and nothing said so |
| [14](bugs/014-idle-batch-view.md) | A batch view that was no longer loaded passed as current |
| [15](bugs/015-stopped-batch-view.md) | A stopped batch view was served as fresh |
| [16](bugs/016-rollback-resumes-anothers-feed.md) | A rollback resumed another team's stopped feed |
| [17](bugs/017-stored-history-unknown.md) | A stored value passed as whole without the history that it needs |
| [18](bugs/018-deposed-broker-passed-as-fresh.md) | A deposed Kafka leader's end passed for the topic's |
| [19](bugs/019-added-partitions-hid-lag.md) | Added partitions hid the lag of a keyed topic's old ones |
| [20](bugs/020-producers-change.md) | A producer inherited another's heartbeat |
| [21](bugs/021-dropped-field.md) | A dropped field passed for null |
| [22](bugs/022-renamed-keeps-nulls.md) | A renamed field left nulls behind after its replay |
| [23](bugs/023-load-lacks-column.md) | A load that lacked a column stored nulls unsaid |
| [24](bugs/024-tombstone-and-partial-push.md) | A rejected tombstone left its value fresh, and a push blanked other columns |
| [25](bugs/025-deletion-not-applied.md) | Some deletions did nothing, unreported |
| [26](bugs/026-streamed-view-hole.md) | A streamed view's value from before a hole passed as whole |
| [27](bugs/027-imported-field-in-training.md) | Training ignored the import of a field that an earlier load lacked |
| [28](bugs/028-imports-hide-each-other.md) | A range that was imported twice was empty in training |
| [29](bugs/029-training-across-holes.md) | Training rows across a batch view's hole were not marked |
| [30](bugs/030-old-rows-blank-new-field.md) | A row from before a field existed blanked it in a covered range |
| [31](bugs/031-import-clears-stale.md) | An import cleared `_stale` and left the stale values |
| [32](bugs/032-fields-share-coverage.md) | A new field borrowed the coverage of the one before |
| [33](bugs/033-gap-ended-too-early.md) | A late record's timestamp ended a retention gap too early |
| [34](bugs/034-read-hides-lag.md) | A read of now hid its stream's lag |
| [35](bugs/035-most-clocks-leap.md) | Most clocks leap ahead |
| [36](bugs/036-suspended-machine.md) | A suspended machine serves an old model |
| [37](bugs/037-hidden-rows-unreported.md) | Streamed rows that never count, unreported |
| [38](bugs/038-small-lags-change.md) | A committed instant's lag changes |
| [39](bugs/039-backup-index.md) | A flipped bit in backup.json passed verification |
| [40](bugs/040-shortfalls-and-reverted-gaps.md) | Shortfalls left out derived features, and a gap outlived its load |
| [41](bugs/041-rollback-goes-forward.md) | A plain rollback went forward, to a holder that had been jumped over |
| [42](bugs/042-status-crowds-out-rehearsals.md) | Watching the status let a bad promotion through |
| [43](bugs/043-dead-node-turns-rollback-green.md) | A node's death made a rollback look safe |
| [44](bugs/044-gate-results.md) | A gate lost or hid failures |
| [45](bugs/045-gate-that-checks-nothing.md) | An owner alone could promote a model that ranks backwards |
| [46](bugs/046-max-lag-in-slow-time.md) | A promotion judged `max_lag` by slowed time |
| [47](bugs/047-served-scores.md) | Python registered models that were served with other scores |
| [48](bugs/048-label-columns.md) | A training set changed its labels' keys and columns |
| [49](bugs/049-resumed-loads.md) | A resumed load read its files differently, and a folder's name filled nulls |
| [50](bugs/050-python-values.md) | Python changed times, longs and decimals |
| [51](bugs/051-exported-decisions.md) | Exported decisions did not give back what the model saw |
| [52](bugs/052-spark-encoding.md) | Spark merged keys that were not UTF-8 |
| [53](bugs/053-unfinished-heads.md) | Unfinished request heads ended a node |
| [54](bugs/054-revoked-token.md) | A request that was held open outlived its token |
| [54](bugs/054-secrets-and-names.md) | A misplaced secret was shown, and a source took over a view's pushes |
| [55](bugs/055-console-sign-out.md) | A copy of the console's tab stayed signed in |
| [56](bugs/056-refusals-fill-the-registry.md) | Refused requests filled the registry |
| [57](bugs/057-catalog-fills-the-heap.md) | The catalog grew until no node could start |
| [58](bugs/058-chained-not-equal.md) | A chain of `!=` cost twice as much with each link |
| [59](bugs/059-small-apply-ends-a-node.md) | A small apply, by any token, ended a node |
| [60](bugs/060-apply-stalls-the-registry.md) | One apply stopped all scoring |
| [61](bugs/061-onnx-read-two-ways.md) | A small ONNX file passed for plain, and ended every node |
| [62](bugs/062-web-server-as-broker.md) | A Kafka definition that named an HTTPS port ended the nodes |
| [63](bugs/063-poison-records.md) | Large or odd records ended nodes, or stopped a topic |
| [64](bugs/064-merge-of-overlapping-blocks.md) | One busy entity ended every node that merged it |
| [65](bugs/065-wide-rows.md) | A wide view with a deep history ended every node |
| [66](bugs/066-dictionaries.md) | Many text fields filled the heap with dictionaries |
| [67](bugs/067-idle-readers.md) | Idle threads kept the blocks of their last read |
| [68](bugs/068-plan-caches.md) | Cached plans filled the heap |
| [69](bugs/069-replay-of-a-flood.md) | Replaying millions of rejects ended the node |
| [70](bugs/070-damaged-length.md) | A flipped bit in a length ended the node |
| [71](bugs/071-watchdog-ends-node.md) | The watchdog ended the node that it should repair |
| [72](bugs/072-reader-stayed-with-deposed-broker.md) | A reader stayed with a Kafka leader that had been replaced |
| [73](bugs/073-one-broken-link.md) | One broken link stopped all scoring |
| [74](bugs/074-stale-member-blocks-election.md) | A member that missed a change of seats blocked every election |
| [75](bugs/075-drain-ends-registry.md) | Draining a live member ended the registry |
| [76](bugs/076-mistaken-addresses.md) | Nodes were mistaken for one another |
| [77](bugs/077-founder-founds-again.md) | A founder on a new machine founded again |
| [78](bugs/078-unreachable-leader.md) | A leader that nobody could connect to kept leading |
| [79](bugs/079-slow-leader-disk.md) | A leader with a slow disk kept leading |
| [80](bugs/080-torn-log.md) | A torn entry stopped a lone member for good |
| [81](bugs/081-seats-stay-in-one-zone.md) | Seats stayed in one zone after an outage |
| [82](bugs/082-scoring-stops-for-nothing.md) | Scoring stopped though no event was missing |
| [83](bugs/083-retracted-history.md) | Reading past many retracted rows hung the event loops |
| [84](bugs/084-unreadable-small-file.md) | A small file that could not be read was never repaired |
| [85](bugs/085-backup-beside-a-bad-disk.md) | One full or hung disk failed a backup |
| [86](bugs/086-unmapping-under-readers.md) | Unmapping a file interrupted its readers |
| [87](bugs/087-training-holds-batch-threads.md) | One training call holds every batch thread |
| [88](bugs/088-rollback-behind-reads.md) | One team's reads of the catalog held up everyone's rollbacks |
| [89](bugs/089-slow-model-blocks-others.md) | One team's slow model held up other teams' rollbacks and gate runs |
| [90](bugs/090-committed-instant-refused.md) | A final refusal of a committed instant |
| [91](bugs/091-long-corrections.md) | Scores missed after a long correction was published |
| [92](bugs/092-giant-borrower.md) | Scores of one giant borrower held up the others, and rollbacks |
| [93](bugs/093-nightly-stalls-loads.md) | Loads stall for the whole nightly job |
| [94](bugs/094-silence-across-elections.md) | A new leader counted silence from zero |
| [95](bugs/095-deep-derivations.md) | Derived features within the limits overflowed the stack |
| [96](bugs/096-version.md) | Three builds with one version |
| [97](bugs/097-console-rollback.md) | The console repeated a refusal, and kept an old dry run green |
| [98](bugs/098-console-figures.md) | The console showed figures that were not so |
| [99](bugs/099-loose-ends.md) | Leftover files, and advice that led nowhere |
| [99](bugs/099-old-bad-records.md) | Old bad records opened a gap on a new table |
| [100](bugs/100-retry-goes-to-cut-off-node.md) | A write's retry goes to the cut-off node |
| [101](bugs/101-closing-node-answers-ping.md) | One ping misjudged a node |
| [102](bugs/102-checker-trusts-slow-time.md) | The checker takes slow time for real time |
| [103](bugs/103-checker-weakened.md) | Three checks had been weakened |
| [104](bugs/104-silent-skips.md) | Tests that skip silently, and fixes with no test |
| [110](bugs/110-renamed-debezium-date.md) | A renamed Debezium date was stored as a time in 1970 |
| [120](bugs/120-lost-list-of-members.md) | A founder that lost its list of members led alone |
| [121](bugs/121-member-left-alone-cuts-its-log.md) | A member that was left alone dropped confirmed entries |
| [122](bugs/122-disk-older-than-all-members.md) | A disk older than all the other members passed its gate |
| [130](bugs/130-idle-plans-keep-catalogs.md) | Each idle plan kept an old catalog alive |
| [140](bugs/140-retry-refused-before-the-registry.md) | The retry of a change that was made got a refusal |
| [141](bugs/141-many-backfills-fill-the-queue.md) | Publishing many backfills got other changes refused |
| [150](bugs/150-rows-of-megabytes.md) | Rows with megabytes of text ended a node |
| [160](bugs/160-java-null-components.md) | A Java record's null passed for a dropped column |
| [161](bugs/161-jdbc-times.md) | The Java client cut JDBC's times to milliseconds |
| [162](bugs/162-float-digits.md) | A 32-bit float differed between stream and batch |
| [163](bugs/163-parquet-columns.md) | DuckDB's view of a Parquet column was taken for the file's |
| [164](bugs/164-zone-names.md) | A zone's name gave the wrong instant |
| [165](bugs/165-rounded-keys.md) | A key that a float had rounded got another borrower's score |
| [170](bugs/170-categorical-trees-run-apart.md) | LightGBM with a categorical feature ran in a process of its own |
| [200](bugs/200-forgotten-membership.md) | A member forgot a change of members that was in its log |
| [201](bugs/201-word-for-another-occasion.md) | An operator's word for a gate let a member carry on alone |
| [202](bugs/202-confirmed-without-a-write.md) | A member confirmed registry entries that it had failed to write |
| [210](bugs/210-restore-forgets-keys.md) | A restore forgot idempotency keys |
| [211](bugs/211-batch-gaps-in-no-metric.md) | A batch view's gaps were in no metric |
| [220](bugs/220-placeholder-in-a-time-zone.md) | A time zone hid Debezium's placeholder |
| [221](bugs/221-field-added-under-a-write.md) | A row lost a field that was added while it was on its way |
| [240](bugs/240-java-enums.md) | The Java client renamed its callers' enums |
| [241](bugs/241-files-read-otherwise.md) | Three ways in which a load stored other rows than its files had |
| [242](bugs/242-java-record-retractions.md) | A Java record's retraction did nothing |
| [243](bugs/243-python-waits-on-frozen-node.md) | Python waited a minute on a frozen node |
| [260](bugs/260-published-load-confirms-any-count.md) | A published load confirmed any count |
| [270](bugs/270-slow-node-gets-primaries-back.md) | A node with a slow link kept getting primaries back |
| [280](bugs/280-drain-crowds-a-zone.md) | A drain put most of a shard's copies in one zone |
| [290](bugs/290-outage-drops-out-of-lag.md) | An outage dropped out of `lag_ms` when most machines restarted with clocks behind |
| [310](bugs/310-upgrade-within-a-release.md) | An upgrade from an early build of 0.3.0 could be half done, and changed replays |
| [320](bugs/320-status-across-a-broken-link.md) | Status called writable shards `unwritable` across a broken link |
| [321](bugs/321-ready-with-a-vacant-seat.md) | An emptied member was ready while its seat was vacant |
| [330](bugs/330-sparks-files.md) | Three kinds of Spark's files gave other rows than Spark reads |
| [332](bugs/332-deleted-labels.md) | A label that was marked as deleted lost its inputs |
| [333](bugs/333-python-unlike-the-command-line.md) | Python took some inputs otherwise than the command line |
| [334](bugs/334-spark-retry-among-repeats.md) | A retried Spark task published its dead attempt's rows |
| [340](bugs/340-wide-lookups.md) | A write of sparse rows to a wide table timed out |
| [341](bugs/341-console-withheld-value.md) | The console said that nothing was corrected, of a value that is gone |
| [342](bugs/342-waiting-for-a-full-disk.md) | A shard and a seat waited for a node with a full disk |
| [351](bugs/351-javas-floats.md) | The Java client sent a rounded float as a key or an amount |
| [352](bugs/352-respelt-inputs.md) | The command line respelt a string input that looked like a number |
| [353](bugs/353-served-row-called-hidden.md) | History and explain called the served row hidden |
| [360](bugs/360-client-gave-up-on-a-slow-node.md) | The Java client gave up while a slow node held its call |
| [361](bugs/361-slow-write-abandoned.md) | The Java client abandoned a slow write at a healthy node |
| [362](bugs/362-write-gave-up-on-a-busy-cluster.md) | The Java client gave up a write when the nodes were too busy to tell the time |
| [370](bugs/370-old-mark-stops-restore.md) | A restore onto the lost cluster's machines never started |
| [380](bugs/380-files-erased-under-ratis.md) | A retired member erased its files while Ratis still used them |
| [381](bugs/381-flood-holds-up-heartbeats.md) | One team's flood of reads stops the registry where cores are short (partly fixed) |
| [400](bugs/400-training-at-a-lost-snapshot.md) | A training set was built again at a snapshot that had been lost |
| [401](bugs/401-recovery-never-recorded.md) | A recovery that waited for the clocks was never recorded |
| [410](bugs/410-newcomer-never-passed-over.md) | A seat stayed vacant for a newcomer with a full disk |
| [411](bugs/411-lost-copy-waits-for-a-full-disk.md) | A new copy waited for a node that had no room for it |
| [430](bugs/430-instants-of-an-early-build.md) | Instants of commit 70d9035c can read differently after an upgrade |
| [440](bugs/440-databricks-uncommitted-files.md) | A folder from Databricks gave the rows of failed and replaced jobs |
| [441](bugs/441-key-with-a-decimal-comma.md) | In a CSV file with decimal commas, the key `7,0` was another borrower |
| [460](bugs/460-sample-of-one-date.md) | `drift` and `null_rate` saw one date of a panel holdout |
| [461](bugs/461-exported-twice-no-twin.md) | A model that Python registered twice was not its own twin |
| [462](bugs/462-drift-of-many-texts.md) | `drift` passed a text feature whose values were all replaced |
| [463](bugs/463-empty-fetch-forgets-the-epoch.md) | An empty fetch made a reader forget its partition's epoch |
| [470](bugs/470-forgotten-zone.md) | A node that was restarted without `--zone` lost its zone |
| [471](bugs/471-verify-skips-rows.md) | `--verify` skipped CSV rows that start with `#` |
| [472](bugs/472-stranded-advice.md) | `status` advised starting nodes that were all up |
| [500](bugs/500-failed-newcomer-called-again.md) | A spare that could not take a seat was called again and again |
| [501](bugs/501-every-empty-spare-called.md) | A shard that was being re-formed called every empty spare |
| [510](bugs/510-verify-refuses-a-title.md) | `--verify` refused a CSV file with commas in its title |
| [511](bugs/511-retention-hides-truncation.md) | After retention emptied a partition, its truncation went unseen |
| [520](bugs/520-replayed-deletion-after-return.md) | A replay could misplace a deletion and the return that followed it (partly fixed) |
| [530](bugs/530-overlapping-replays-keep-old-value.md) | A replay that overlapped another, or was cut short, kept a superseded value |
| [535](bugs/535-another-entity-type.md) | A version of another entity type took an alias, and scored other entities |
| [536](bugs/536-rehearsal-forgets-fp32.md) | A rehearsal did not see that an input was FP32 |
| [537](bugs/537-shadow-forgets-floats.md) | `shadow` passed a version that refused every request's float |
| [538](bugs/538-widened-fp32.md) | An FP32 tensor's 0.1 counted as 0.10000000149 |
| [539](bugs/539-float16-inputs.md) | Python sent a rounded 16-bit float as an input |
| [540](bugs/540-key-with-grouped-thousands.md) | In a CSV file with decimal commas, the key `12.000` was borrower 12 |
| [541](bugs/541-short-years.md) | `time_format: M/d/y` read `1/2/26` as in the year 26 |
| [542](bugs/542-drift-by-spelling.md) | `drift` passed or failed a text feature by its spelling |
| [550](bugs/550-write-from-before-a-thaw.md) | A write that waited in a frozen node could undo a correction |
| [560](bugs/560-replay-hides-a-return.md) | A replay brought back a value from before an entity's deletion |
| [561](bugs/561-old-deletion-mark-cleared.md) | Deleting another row cleared the mark of an old deletion |
| [562](bugs/562-old-null-row-clears-a-mark.md) | An old row of nulls hid the mark of an old deletion |
| [601](bugs/601-recovery-changes-answers.md) | A recovery gave answered instants other answers |
| [602](bugs/602-old-disks-outvote-witness.md) | Old disks outvoted the node that knew better |
| [603](bugs/603-rejects-unmarked.md) | A few rejected records left their entities' values plain |
| [604](bugs/604-deletions-by-offset.md) | A view's deletions were ordered by guesses |
| [605](bugs/605-restore-is-a-recovery.md) | A restore lost later changes with no mark |
| [606](bugs/606-declared-fields.md) | A field that no row names read as a true zero |
| [607](bugs/607-feast-client.md) | Feast's own client |
| [608](bugs/608-yaml-changes-expressions.md) | YAML changed expressions |
| [609](bugs/609-stray-quotes.md) | Two stray quotes swallowed rows |
| [610](bugs/610-doubled-by-release-030.md) | Events that release 0.3.0 counted twice stayed so after the upgrade |
| [610](bugs/610-redated-row.md) | A change feed's event counted twice once its time was updated |
| [610](bugs/610-row-given-to-another-entity.md) | A change feed's update gave a row to another entity, and the first kept it |
| [611](bugs/611-mistaken-time-units.md) | Seconds under `time_unit: ms` landed in 1970 |
| [612](bugs/612-nulls-of-exports.md) | An export's nulls were stored as text |
| [613](bugs/613-history-mixes-entity-types.md) | History mixed entity types |
| [614](bugs/614-batch-sources.md) | A source that only loads feed had no right setting |
| [615](bugs/615-null-scored-as-zero.md) | A null scored as zero |
| [616](bugs/616-silence-as-agreement.md) | An audit and a clock both took silence for consent |
| [620](bugs/620-partitions-never-settle.md) | Kafka partitions changed owners for ever |
| [621](bugs/621-catalog-stalls-cluster.md) | Encoding the catalog paused all writes |
| [622](bugs/622-catalog-growth.md) | The catalog filled up on day 308 |
| [623](bugs/623-silent-topics.md) | Silent topics took five cores |
| [624](bugs/624-full-cluster.md) | Empty nodes could not rescue a full cluster |
| [625](bugs/625-deaf-leader.md) | Writes stopped while the leader got no large packets |
| [631](bugs/631-wrong-token-gets-503.md) | A healthy cluster answered a wrong token with 503 |
| [632](bugs/632-slow-score-blames-copies.md) | A slow score said that writes were lost |
| [637](bugs/637-open-metrics-and-zones.md) | `/metrics` named models to anyone, and the Kubernetes manifest set no zones |
| [638](bugs/638-plain-psi-of-texts.md) | A text's "PSI" was the greatest of three statistics |
| [639](bugs/639-rollback-dialog.md) | The rollback dialog misreported its outcome |
| [640](bugs/640-console-in-trouble.md) | The console hid trouble, and gave up in an outage |
| [690](bugs/690-checkpoints-of-a-merged-segment.md) | Checkpoints of a merged segment counted as damaged |
| [701](bugs/701-split-repeats-accepted-write.md) | A primary that missed a split stored its accepted writes again |
| [702](bugs/702-restore-takes-a-drill.md) | A restore took a drill for the original |
| [703](bugs/703-drill-erases-production.md) | An erasure on a drill reached the original's restore |
| [704](bugs/704-skipped-keys.md) | `skip_without_key` dropped renamed keys and deletions |
| [705](bugs/705-restore-reads-kafka-by-old-definitions.md) | A restore read Kafka under the backup's definitions |
| [706](bugs/706-lost-chapter-hides-an-hour.md) | One lost object hid up to an hour from a restore |
| [707](bugs/707-scrub-passes-unrestorable-archive.md) | A clean scrub and a sound restore point, but no restore |
| [708](bugs/708-portfolio-loses-keys.md) | A portfolio lost keys to a view's retention |
| [709](bugs/709-purge-changes-marks.md) | A purge changed marks |
| [710](bugs/710-one-call-several-instants.md) | One Feast or inference call showed a load for only some of its entities |
| [711](bugs/711-gaps-in-continuous-backup.md) | Stops, outages and restores left time out of the archive |
| [712](bugs/712-last-disk-drops-its-rows.md) | A recovery dropped rows that the last disk had, or stopped at them |
| [713](bugs/713-writes-behind-a-stalled-body.md) | A write that the network held up undid a correction |
| [714](bugs/714-edges-of-http.md) | A 200 for what was not done, and a refusal that never arrived |
| [720](bugs/720-grown-topic.md) | A topic that gained a partition undid changes |
| [721](bugs/721-wrapped-deletion.md) | A deletion in Kafka Connect's wrapper was stored as a row |
| [722](bugs/722-unflagged-updates.md) | An update without `__deleted` counted twice |
| [723](bugs/723-placeholder-with-a-default.md) | A deletion was lost if a column had a default |
| [724](bugs/724-compacted-view.md) | Compaction changed a view's value |
| [725](bugs/725-view-deletes-wrong-rows.md) | A view's deletion took too much or too little |
| [726](bugs/726-java-client-reorders-changes.md) | The Java client reordered two changes of one row |
| [727](bugs/727-schema-registry.md) | Built-in Protobuf types, rules and contexts were ignored |
| [728](bugs/728-misplaced-record-unread.md) | A score passed as fresh while a misplaced record waited |
| [729](bugs/729-misspelt-optional-field.md) | A misspelt optional field summed as a plain 0 |
| [730](bugs/730-training-shifts-batch-windows.md) | Training's windows over a batch source differed from serving's |
| [731](bugs/731-rows-dated-ahead-outrun-gaps.md) | A lost row that was dated ahead lay outside its gap |
| [732](bugs/732-london-week-has-six-days.md) | A week in London had six or eight days |
| [733](bugs/733-training-ignores-outages.md) | A training row was not stale although the cluster was down |
| [734](bugs/734-ago-hides-a-dead-feed.md) | `ago` hid a dead feed |
| [735](bugs/735-stopped-clocks-and-processors.md) | Answers can be stale after both clocks stop, and ONNX's scores differ between processors |
| [740](bugs/740-float32-frame.md) | A model that was fitted on 32-bit floats got other scores |
| [741](bugs/741-null-category.md) | A one-hot encoder's null category was never set |
| [742](bugs/742-rounded-key.md) | A rounded key read its neighbour |
| [743](bugs/743-nested-values.md) | Nested values passed none of the checks |
| [744](bugs/744-flattened-namesake.md) | A flattened column lost to its namesake |
| [745](bugs/745-misread-times.md) | Three kinds of time were misread |
| [746](bugs/746-point-zero-categories.md) | `categories: [7995.0]` matched nothing |
| [747](bugs/747-totals-row.md) | A totals row was scored as a borrower |
| [748](bugs/748-local-counts.md) | Debezium's zoneless microseconds ignored `time_zone` |
| [758](bugs/758-abandoned-change-lands-later.md) | A change that its caller had given up on landed later |
| [759](bugs/759-racing-moves-skip-rehearsal.md) | Two moves at once skipped their rehearsal |
| [760](bugs/760-monitor-passes-a-refusing-version.md) | A gate or monitor passed a version that refused its requests |
| [761](bugs/761-monitor-rolls-back-a-sound-version.md) | A monitor rolled back a sound version |
| [762](bugs/762-moves-from-an-unseen-state.md) | A move started from a state that its caller had not seen |
| [763](bugs/763-baseline-replaced-without-trace.md) | Another team replaced a monitor's baseline |
| [764](bugs/764-slow-monitor-holds-up-rollbacks.md) | One team's monitor held up the others' rollbacks |
| [765](bugs/765-second-rollback-skips-the-fetch.md) | A second rollback did not wait for its archived history |
| [766](bugs/766-lone-founder-founds-again.md) | A founder with a read-only identity folder founded its cluster again |
| [768](bugs/768-keycloak-lets-others-in.md) | Keycloak, set up by the guide, gave a group's roles to others |
| [769](bugs/769-expired-after-a-pause.md) | Expired tokens kept their rights after all machines were paused |
| [770](bugs/770-withdrawn-key-on-a-quiet-node.md) | A quiet node took a signing key that the issuer had withdrawn |
| [771](bugs/771-old-drill-brings-back-access.md) | An old drill brought back access |
| [772](bugs/772-restore-revives-what-was-withdrawn.md) | Restores and recoveries brought back what was withdrawn |
| [773](bugs/773-purged-key-stays-in-files.md) | An erasure showed `purged` while files had the key |
| [774](bugs/774-cut-off-node-answers-for-five-minutes.md) | A node that was cut off answered for an erased key or a revoked token |
| [775](bugs/775-addresses-and-names.md) | Nodes called any address that a writer named, and rules mistook who was who |
| [775](bugs/775-identity-folder-gives-tokens.md) | A stolen identity folder gave tokens that were made later |
| [776](bugs/776-retention-keeps-withdrawn-rows.md) | A view's retention kept retracted and replaced rows |
| [777](bugs/777-disclosures-wrong-or-lost.md) | A disclosure named the wrong entity, and a crash lost the last ones |
| [780](bugs/780-monitor-kills-each-leader.md) | A monitor ran each leader out of memory |
| [781](bugs/781-protobuf-record-kills-readers.md) | One Protobuf record killed each node that read it |
| [782](bugs/782-drafts-stop-writes.md) | A few small drafts stopped all writes, rollbacks and health checks |
| [783](bugs/783-distribution-fills-the-heap.md) | One GET of a distribution ended a node |
| [783](bugs/783-old-versions-fill-the-heap.md) | An apply walked every feature of every former holder |
| [784](bugs/784-retention-stops-scores.md) | A retention stopped scores after commands that were accepted |
| [785](bugs/785-unreadable-page.md) | An unreadable page gave 500s, and its copy stayed `current` |
| [786](bugs/786-lagging-copy-refuses-scores.md) | A lagging copy refused scores that sound copies could answer |
| [786](bugs/786-overload-answers-nothing.md) | Overload can end in no answers |
| [787](bugs/787-reads-delay-changes-on-shared-cores.md) | A flood of reads delayed a rollback and a write, on shared cores |
| [788](bugs/788-nightly-waits-for-later-purges.md) | `nightly` waited for every later purge |
| [789](bugs/789-upgrade-marks-sound-events.md) | The upgrade from 0.3.0 marked right values |
| [790](bugs/790-pauses-and-stalls.md) | Four ways in which a minority's trouble stops more than it should |
| [790](bugs/790-second-restart.md) | With one member of three down, a second's restart kept the registry down |
| [791](bugs/791-slow-healing-under-overload.md) | A cluster had not healed a minute after an empty or old disk |
| [792](bugs/792-slow-name-lookup.md) | A slow name lookup held the Java client past its limit |
| [793](bugs/793-folder-objects-stop-restores.md) | A bucket's folder objects stopped a restore |
| [794](bugs/794-chunk-around-an-erasure-counts-twice.md) | A chunk that was sent before and after an erasure had its load refused |
| [795](bugs/795-heavy-part-has-no-limit.md) | Another entity's heavy aggregate escaped the limit of 750 ms |
| [796](bugs/796-node-behind-denies-new-rights.md) | A node that was behind answered 403 to rights that had been granted |
| [800](bugs/800-alerts-stay-silent.md) | Alerts stayed silent |
| [801](bugs/801-ordinary-models-refused.md) | `register` refused everyday models |
| [802](bugs/802-namesakes-in-history-and-console.md) | History and the console mixed entity types up |
| [803](bugs/803-console-hides-trouble.md) | The console hid trouble |
| [804](bugs/804-splits-inflate-hidden-rows.md) | After splits with restarts, copies counted too many hidden rows |
| [805](bugs/805-runs-and-retries.md) | A copy that missed loads kept runs of its own, and a retry across an upgrade is refused |
| [805](bugs/805-two-uploads-leave-two-objects.md) | Two nodes that uploaded a file at once left two objects |
| [806](bugs/806-unchanged-file-changes-view.md) | After the upgrade from 0.3.0, an unchanged file reported a change |
| [807](bugs/807-manifest-and-example.md) | The Kubernetes manifest and an example went against the manual |
| [807](bugs/807-verify-refuses-saved-files.md) | `--verify` refused files that `load` takes |
| [808](bugs/808-manual-contradicts-itself.md) | The manual contradicted itself, and had dropped seven promises |
| [811](bugs/811-loosened-tests.md) | Tests that had been loosened |
| [813](bugs/813-failovers-on-two-cores.md) | Failovers on two cores take over 3 s |
| [814](bugs/814-archive-run-restores-nothing.md) | `furrow faults --archive` could pass without restoring anything |
| [900](bugs/900-unmount-loses-archived-runs.md) | An unmounted folder took the only copy of old runs |
| [901](bugs/901-old-disk-names-purged-files.md) | A disk from before a purge named deleted files, and spread them |
| [902](bugs/902-restored-root-keeps-purged-rows.md) | In a restored cluster, `purged` was false |
| [903](bugs/903-restore-runs-old-retention.md) | A restore ran the backup's retention at once |
| [904](bugs/904-repair-waits-for-old-archive.md) | After a restore, repairs waited for the old archive |
| [905](bugs/905-slow-archive-stops-backups.md) | A slow archive stopped the backups for good |
| [906](bugs/906-full-archive-stops-restores.md) | Nothing could be restored from a full archive |
| [910](bugs/910-plain-source-in-a-grown-topic.md) | A plain source's correction lost in a grown topic |
| [911](bugs/911-tombstone-of-a-rejected-deletion.md) | A restart made a second reject of a deletion's tombstone |
| [912](bugs/912-transactions-hide-compaction.md) | Transactions hid records that compaction took |
| [913](bugs/913-broker-put-back.md) | A broker that was put back from a snapshot had records skipped |
| [914](bugs/914-rejects-filed-again.md) | Bad records were filed again without end |
| [920](bugs/920-training-does-not-know-when-loads-came.md) | Training on imports did not know that loads come once a day |
| [921](bugs/921-change-dated-before-an-erasure.md) | A change that dated an event before an erasure left it at its old time |
| [930](bugs/930-push-ignores-time-format.md) | A push refused times in the table's own format |
| [931](bugs/931-feast-created-and-large-doubles.md) | Feast's `created` was taken for a column, and a large double for an integer |
| [932](bugs/932-feast-on-demand-drops-mark.md) | An on-demand view in Feast dropped `is_degraded` |
| [933](bugs/933-ingest-stores-most-of-a-refused-file.md) | `furrow ingest` stored most of a file that it refused |
| [934](bugs/934-python-post-undoes-correction.md) | Python's `post` sent rows with no deadline |
| [935](bugs/935-interrupted-ingest.md) | Rows of an interrupted `furrow ingest` undid a later correction |
| [936](bugs/936-proxy-failure-passes-for-nothing-stored.md) | The clients took a proxy's 524 for proof that nothing was stored |
| [940](bugs/940-retried-gate-run-recorded-twice.md) | A retried gate run was recorded again, over a later failure |
| [941](bugs/941-retried-discard-takes-later-rejects.md) | A late attempt at a discard destroyed later rejects |
| [950](bugs/950-failover-repeats-accepted-write.md) | A plain failover stored an accepted write again |
| [951](bugs/951-refused-rows-move-the-watermark.md) | Rows that were refused moved the watermark |
| [952](bugs/952-client-retry-undoes-correction.md) | A client's own retry undid another client's correction |
| [953](bugs/953-decisions-lost-with-a-disk.md) | Decisions that go with a node's disk leave no `unclean_stop` |
| [960](bugs/960-store-that-missed-a-purge-spreads.md) | A store that had missed a purge could be lent or backed up |
| [970](bugs/970-threads-inherit-low-priority.md) | Flushes and shared pools took the low priority of batch work |
| [971](bugs/971-client-wastes-deadlines.md) | The Java client sent writes that were bound to expire |
| [980](bugs/980-changes-dropped-after-broker-restore.md) | Changes were dropped after a broker was put back |
| [981](bugs/981-redelivered-row-is-marked.md) | A row that came twice was marked for good |
| [982](bugs/982-busy-entity-stalls-its-shard.md) | One busy entity of a view stalled its shard |
| [983](bugs/983-backlog-undoes-posted-view-row.md) | A backlog undid a row that was posted to a view |
| [985](bugs/985-scrub-ends-its-node.md) | A scrub of a sound folder ended its node |
| [986](bugs/986-recovery-hides-erasure-from-restore.md) | A recovery hid an erasure from later restores |
| [987](bugs/987-scrub-skips-replaced-runs.md) | A scrub did not read archived runs that only older instants need |
| [990](bugs/990-small-integers-beside-floats.md) | Small integers beside 32-bit floats changed a model's scores |
| [991](bugs/991-flattened-deletion-is-a-row.md) | A flattened deletion was stored as a live row |
| [992](bugs/992-empty-object-column-blanks-fields.md) | Python stored null for a renamed field beside an empty column |
| [993](bugs/993-event-a-century-early.md) | A declared century put events a hundred years back |
| [994](bugs/994-outage-rolls-back-a-sound-version.md) | An outage of the cluster rolled back a sound version |
| [995](bugs/995-retried-move-refused-in-an-upgrade.md) | During an upgrade, the retry of a move that had gone through got 409 |
| [996](bugs/996-abandoned-gate-run-lands-later.md) | A gate's run that its client had given up on was recorded later |
| [997](bugs/997-second-purge-forgets-a-revert.md) | A second purge turned a 410 into a plain `missing` |
| [998](bugs/998-withdrawn-rows-refuse-live-scores.md) | A row that a reload had dropped stopped live scores |
| [999](bugs/999-closed-gap-outlives-its-load.md) | A gap that was closed under a load did not come back |
| [1000](bugs/1000-truncate.md) | Rows counted on after a TRUNCATE |
| [1001](bugs/1001-buried-row-from-before-the-upgrade.md) | A view served an older row in place of one from before the upgrade |
| [1002](bugs/1002-untimed-return.md) | A deleted row came back in a grown topic without timestamps |
| [1003](bugs/1003-posted-row-buried.md) | A posted correction hid that its row was buried |
| [1004](bugs/1004-timestamp-ahead.md) | A record dated ahead undid a later post |
| [1010](bugs/1010-advised-week-has-eight-days.md) | The advised week had eight days for half of each day |
| [1011](bugs/1011-schedule-ends-loads-at-four.md) | A nightly schedule ended its loads at four in the morning |
| [1012](bugs/1012-skipped-last-hour-of-a-day.md) | A week in Greenland had eight days |
| [1030](bugs/1030-three-leads-on-restores.md) | Three ways in which a restore was not what it seemed |
| [1040](bugs/1040-attempts-count-twice.md) | One request counted several times in gates and monitors |
| [1050](bugs/1050-batched-changes-counted-twice.md) | A change feed's records counted twice in a batch |
| [1051](bugs/1051-imported-row-outlived-its-deletion.md) | A view's imported row outlived its deletion |
| [1052](bugs/1052-redated-row-took-its-neighbour.md) | Re-dating a view's row took its neighbour away |
| [1053](bugs/1053-partition-folder-lost-its-path.md) | A partition folder named by a path was dropped |
| [1054](bugs/1054-time-unit-ignored-the-tables-zone.md) | `--time-unit` ignored the table's zone |
| [1055](bugs/1055-unlinked-row-counts-for-good.md) | A row whose entity is set to null counted for good |
| [1056](bugs/1056-dry-run-without-a-length.md) | A dry run without a length really rolled back |
| [1057](bugs/1057-second-snapshot-loses-deletions.md) | A second snapshot loses deletions |
| [1058](bugs/1058-history-gone-for-a-namesake.md) | A borrower's history was gone for a merchant's erasure |
| [1059](bugs/1059-python-pieces-too-large.md) | Python sent pieces that a node refuses |
| [1060](bugs/1060-callers-own-created.md) | A caller's own `created` was dropped |
| [1061](bugs/1061-two-columns-of-predictions.md) | `--verify` took one of two `prediction` columns |
| [1062](bugs/1062-compacted-deletion-in-a-grown-topic.md) | A view served a row whose deletion a grown topic had compacted away |
| [1070](bugs/1070-returned-keys-reject-vanishes.md) | A returned key's malformed record vanished |
| [1071](bugs/1071-erasure-guesses-a-disclosures-type.md) | An erasure left a borrower's disclosures, and took a merchant's |
| [1072](bugs/1072-erased-row-dated-ahead-comes-back.md) | An erased row that was dated ahead came back |
| [1073](bugs/1073-purged-misses-an-escaped-key.md) | An erasure showed `purged` while a reject had the key in escapes |
| [1074](bugs/1074-cut-off-node-silences-its-alert.md) | A node that was cut off silenced `FurrowNodeDown` |
| [1075](bugs/1075-reverted-patch-leaves-key-known.md) | A key stayed known after the patch with its only, expired row was reverted |
| [1080](bugs/1080-texts-of-many-parts-kill-nodes.md) | The texts of a request's parts filled every heap |
| [1081](bugs/1081-feast-lookup-stops-writes.md) | A Feast lookup of nobody stopped writes and rollbacks |
| [1082](bugs/1082-other-protocols-log-huge-inputs.md) | Other protocols logged inputs 32 times a score's limit |
| [1083](bugs/1083-newest-rows-of-busy-keys-kill-nodes.md) | Aggregates with `newest` filled the heap for a busy key |
| [1084](bugs/1084-rejects-calls-take-no-turns.md) | Lists and replays of rejects had no bound together |
| [1085](bugs/1085-kept-schemas-kill-readers.md) | Large Avro schemas ended each node that read their topic |
| [1086](bugs/1086-split-past-the-heap.md) | A split could ask for more shards than the heaps hold |
| [1087](bugs/1087-distributions-share-two-turns.md) | One team's distributions kept every other team from theirs |
| [1088](bugs/1088-monitors-outgrow-the-catalogs-budget.md) | Monitors' results went round the catalog's budget |
| [1100](bugs/1100-restarted-node-deadlocks.md) | A node that had just started could hang for good, and the cluster with it |
| [1101](bugs/1101-failed-recovery-is-skipped.md) | A leader served on though its recovery had not been recorded |
| [1110](bugs/1110-java-update-changes-a-read.md) | An update of Java changed a committed read |
| [1111](bugs/1111-explanation-passes-its-window.md) | An explanation listed rows past its window's end |
| [1112](bugs/1112-ago-hides-another-partition.md) | A feature's ago hid another partition's lag |
| [1113](bugs/1113-mended-producer-ends-the-mark.md) | A misspelt field's mark ends before its rows are mended |
| [1114](bugs/1114-mended-source-has-six-days.md) | A week had six midnights once its source was declared batch |
| [1120](bugs/1120-ready-on-a-full-disk.md) | A node that could store nothing passed `/ready` |
| [1130](bugs/1130-flapping-node-excuses-a-dead-feed.md) | While one node kept failing, a monitor passed a version that refused everything |
| [1131](bugs/1131-outage-blames-sound-versions.md) | The lag after an outage still counted against sound versions |
| [1132](bugs/1132-holder-without-a-username.md) | An author approved her version with a second token |
| [1133](bugs/1133-old-leader-drops-a-holder.md) | During an upgrade, a token was made without its holder |
| [1140](bugs/1140-recovery-takes-an-older-catalog.md) | A recovery put an older catalog in place of its own log's |
| [1141](bugs/1141-kept-catalog-is-seconds-old.md) | A node put off writing its catalog for seconds |
| [1142](bugs/1142-confirmation-passes-a-damaged-archive.md) | A recovery was confirmed in silence from a damaged archive |
| [1143](bugs/1143-repeated-erasure-takes-later-rows.md) | A repeated erasure takes the rows of a key that had come back |
| [1150](bugs/1150-longer-window-reports-losses.md) | A longer restore window made the scrub report pruned objects as lost |
| [1160](bugs/1160-mistyped-year-marks-key-for-good.md) | A mistyped year marked a returned key for good |
| [1161](bugs/1161-load-never-ends-a-views-mark.md) | A load never ended the mark of a view's row that was dated back |
| [1162](bugs/1162-load-ahead-of-its-stream-stays-marked.md) | The guide's cure left a missed change marked |
| [1170](bugs/1170-one-lookup-of-texts-is-a-crowd.md) | One Feast lookup of texts got 429 on an idle cluster |
| [1200](bugs/1200-refused-retry-denies-a-stored-write.md) | The refusal of a retry denied a write that was stored |
| [1201](bugs/1201-nightly-starves-and-piles-up.md) | `nightly` starves and piles up on full cores |
| [1202](bugs/1202-lag-past-the-tolerance.md) | A score's `lag_ms` was past its tolerance |
| [1210](bugs/1210-return-before-the-upgrade-dated-back.md) | A row that returned before the upgrade went missing when dated back |
| [1211](bugs/1211-dated-back-before-the-upgrade.md) | A row that was dated back under 0.4.0 keeps its old value |
| [1212](bugs/1212-last-bits-before-thresholds.md) | A model was accepted, and served with other scores |
| [1213](bugs/1213-unread-signs-of-deletion.md) | Deletions were still stored as rows |
| [1214](bugs/1214-created-as-time-or-path.md) | `created` was dropped if it was the time column or a path |
| [1215](bugs/1215-pieces-of-a-wide-table.md) | Python's pieces were too large for a wide table |
| [1216](bugs/1216-returned-row-dated-back.md) | A returned row that was dated back went missing |
| [1230](bugs/1230-withdrawals-come-back-around-a-recovery.md) | Erased keys and revoked tokens came back around a recovery |
| [1231](bugs/1231-waiver-repeats-nothing.md) | `despite the lost record:` repeated nothing |
| [1232](bugs/1232-damaged-last-points-pass.md) | A recovery was confirmed in silence over damaged last points |
| [1233](bugs/1233-restart-excuses-a-dead-feed.md) | A restarted node excused a feed that had died earlier |
| [1234](bugs/1234-outage-blames-a-slow-feed.md) | An outage rolled back a version whose feed usually runs late |
| [1235](bugs/1235-purged-misses-a-key-with-punctuation.md) | An erasure showed `purged` while a reject had the key in single quotes |
| [1236](bugs/1236-late-confirmation-rolls-back.md) | A late confirmation of a restore rolled back a sound champion |
| [1237](bugs/1237-gate-evidence-keeps-a-key.md) | A gate's evidence kept a purged key |
| [1238](bugs/1238-explanation-gone-for-a-corrected-value.md) | A decision could not be explained, though all its rows were kept |
| [1239](bugs/1239-holder-without-a-username-refused.md) | The holder that `whoami` showed was refused |
| [1240](bugs/1240-mark-under-way-keeps-a-purged-key.md) | A reject's mark kept a purged key |
| [1241](bugs/1241-copies-differ-after-an-old-purge.md) | Copies differ on 410 for rows that 0.4.0 purged |
| [1250](bugs/1250-untimed-deletion-of-an-entity.md) | An entity's untimed deletion takes a later row in a grown topic |
| [1251](bugs/1251-needless-marks-from-unlinkings.md) | A record with a null entity marked a row that was deleted anyway |
| [1260](bugs/1260-four-tests-were-loosened.md) | Four tests were looser than before |
| [1261](bugs/1261-old-source-cannot-become-a-change-feed.md) | With an archive, an old source could not gain `fixed_entity` |
| [1270](bugs/1270-older-features-count-days-in-utc.md) | Features from before 0.5.0 went on counting days in UTC |
| [1271](bugs/1271-summary-of-other-rows.md) | One copy's wrong row could reach every copy's scores |
| [1290](bugs/1290-crashed-jobs-end-the-next-node.md) | What had ended one node ended the next |
| [1291](bugs/1291-hung-leader-keeps-the-lead.md) | A leader whose thread hung kept the lead |
| [1292](bugs/1292-many-backlogs-fill-the-heap.md) | Many topics' backlogs filled the heap together |
| [1293](bugs/1293-protobuf-imports-fill-the-heap.md) | One Protobuf schema's imports filled the heap |
| [1294](bugs/1294-lost-donor-fails-a-sound-node.md) | A donor's death made a sound node report a failing disk |
| [1300](bugs/1300-drift-by-chance-in-a-small-holdout.md) | A feature that is mostly zero drifted by chance in a small holdout |
| [1301](bugs/1301-test-of-cores-fails-now-and-then.md) | `WorkersTest` failed now and then |
| [1310](bugs/1310-paused-backups-have-no-age.md) | Paused backups reported an age of 0 |
| [1311](bugs/1311-restart-pauses-a-sound-job.md) | A planned restart paused a sound job for its whole time again |
| [1312](bugs/1312-exponents-swell-the-log.md) | Exponents took a decision's inputs to 26 times their limit |
| [1313](bugs/1313-idle-topics-slow-a-backlog.md) | Idle topics made a backlog take ten times as long |
| [1320](bugs/1320-older-feature-trains-in-utc.md) | An older feature was trained in UTC days, and served in local ones |
| [1321](bugs/1321-older-java-reads-rows-by-old-law.md) | An older Java read rows by the old law, while windows counted the new |
| [1330](bugs/1330-unlinking-without-a-time.md) | A row went on counting if its time was set to null with its entity |
| [1331](bugs/1331-one-posts-changes-hid-a-row.md) | One post's changes hid a row from its unlinking |
| [1332](bugs/1332-old-retraction-took-a-moved-row.md) | A retraction from before `fixed_entity` took its row at every time |
| [1333](bugs/1333-unlinking-in-a-view-without-row-keys.md) | A view whose keys name no row serves an unlinked one |
| [1334](bugs/1334-keyless-deletion-marks-the-table.md) | Deleting a keyless row without a time marked the whole table |
| [1335](bugs/1335-first-post-cannot-be-unlinked.md) | A row posted before its shard's first record could not be unlinked |
| [1336](bugs/1336-metadata-passed-for-a-slip.md) | A tool's own field passed for a slip in a name |
| [1340](bugs/1340-component-of-rounding-error.md) | XGBoost split on rounding error, and was served with other scores |
| [1341](bugs/1341-exact-pipelines-refused.md) | Pipelines that convert exactly were refused |
| [1342](bugs/1342-flag-in-a-text-or-map.md) | A deletion was stored as a row if its flag lay in a text or a map |
| [1343](bugs/1343-operation-without-a-flag.md) | A row whose `__op` was `d` was stored |
| [1350](bugs/1350-purged-misses-a-key-with-a-percent-sign.md) | An erasure showed `purged` while a reject had a key with `%40` |
| [1351](bugs/1351-old-evidence-stays-in-the-registry.md) | A key in 0.4.0's gate evidence stays in the registry's files after `purged` |
| [1352](bugs/1352-resent-row-dated-ahead-outlives-its-erasure.md) | An erased row that is dated ahead comes back if it is sent again after a recovery |
| [1353](bugs/1353-restore-applies-an-erasure-twice.md) | A restore of a recovery's lost time applied each erasure twice |
| [1410](bugs/1410-keyless-retraction-took-every-time.md) | A keyless retraction took its row at every time |
| [1411](bugs/1411-dry-run-changed-an-unlinking.md) | A dry run or a reverted load changed what an unlinking did |
| [1412](bugs/1412-unread-operations.md) | A wrapped `__op` was not read, nor one that updates |
| [1413](bugs/1413-rounded-code-for-null.md) | An imputer's code for null was served as a value |
| [1414](bugs/1414-bernoulli-threshold.md) | A `BernoulliNB` was served with other scores |
| [1430](bugs/1430-purge-waits-for-flush-turns.md) | A purge waited for copies to flush by turns |
| [1431](bugs/1431-node-out-of-heap-in-archive-run.md) | A node ran out of heap in a fault run with an archive |
| [1440](bugs/1440-confirmed-without-the-archive.md) | A confirmation without the archive gave up its erasures for good |
| [1450](bugs/1450-shard-drops-a-record-sent-after-an-erasure.md) | A shard dropped a record that was sent just after an erasure |
| [1451](bugs/1451-approval-outlives-set-holder.md) | An approval still counted after its holder proved to be the author |
| [1520](bugs/1520-erasure-stalls-a-shard.md) | A shard stopped reading its topic after an erasure |
| [1521](bugs/1521-old-deletion-hides-a-row.md) | After an erasure, an old deletion hid another key's row |
| [1540](bugs/1540-purged-rested-on-a-search.md) | An erasure showed `purged` while a shop's rows, or a reject, gave the key back |
| [1541](bugs/1541-one-note-for-an-entity.md) | A retention kept withdrawn rows, and a key stayed known after a retraction or revert |
| [1560](bugs/1560-undeclared-names.md) | An undeclared name carried a row's meaning, and was ignored |
| [1561](bugs/1561-guessed-times.md) | A field's century and a zone's law were guessed |
| [1562](bugs/1562-unchecked-places-passed.md) | A place in a topic that could not be checked passed for sound |
| [1563](bugs/1563-stalled-shard-blames-a-feed.md) | A shard's lost majority counted against a sound version |
| [1564](bugs/1564-outage-in-slow-time.md) | An outage in slow time counted twice in a lag |
| [1565](bugs/1565-outside-services.md) | Assumptions about Kafka's client, issuers and schema registries |
| [1580](bugs/1580-import-serves-superseded-version.md) | An import served a superseded version of a row |
| [1581](bugs/1581-keys-that-train-as-zeros.md) | Padded and unknown keys trained as zeros |
| [1582](bugs/1582-advice-blanks-other-columns.md) | A refusal's advice blanked a row's other columns |
| [1583](bugs/1583-dates-read-in-utc.md) | `getDate()` was UTC's under a source's zone, and the third last was the oldest |
| [1584](bugs/1584-models-served-or-refused-wrongly.md) | XGBoost's `missing`, forests over 1, and refusals with the wrong advice |
| [1585](bugs/1585-ordinary-files-and-calls.md) | Open-ended dates, empty parts, joined files, Feast's timestamps and tensors' shapes |
| [1601](bugs/1601-twin-keeps-deleted-values.md) | Of two rows with one id, the deleted one's values stayed |
| [1602](bugs/1602-date-beside-a-timestamp.md) | A date beside a timestamp rejected every change |
| [1603](bugs/1603-forgotten-code-for-null.md) | A booster that was trained with `missing=0` was served with other scores |
| [1604](bugs/1604-purged-key-in-ids-and-decisions.md) | After `purged`, a branch's ids and another entity's decision gave the key back |
| [1605](bugs/1605-second-key-trains-as-zeros.md) | A mistyped second key trained as zeros |
| [1606](bugs/1606-deletion-under-another-name.md) | A deletion under `operation` or `action` was stored as a row |
| [1607](bugs/1607-zone-spelt-by-its-id.md) | A zone that a row spelt by its id went by the reader's Java |
| [1608](bugs/1608-converter-ignores-its-setting.md) | A converter ignored the setting that keeps a null |
| [1650](bugs/1650-two-tests-failed-by-chance.md) | Two tests failed by chance |
| [1651](bugs/1651-spills-that-0.5.0-cannot-read.md) | Before the finish, a node wrote spills that 0.5.0 could not read |
| [1652](bugs/1652-spool-outlives-going-back.md) | Going back to 0.5.0 left a purged key in the decisions' spool |
| [1653](bugs/1653-power-cut-takes-waiting-decisions.md) | A power cut took decisions that had waited for their shard |
| [1654](bugs/1654-lost-decision-passes-for-erased.md) | A lost decision passed for an erased one |
| [1655](bugs/1655-decision-at-an-erasures-instant.md) | A decision at an erasure's own instant was dropped |
| [1660](bugs/1660-gate-measures-undelivered-values.md) | A gate passed a bad version on values that its feed had not delivered |
| [1661](bugs/1661-one-busy-key-ends-a-run.md) | One busy merchant blinded a monitor |
| [1662](bugs/1662-stalled-part-blames-a-version.md) | A stalled shard of a second entity rolled back a sound model |
| [1663](bugs/1663-measure-at-its-limit-fails.md) | A measure that was exactly at its limit failed |
| [1664](bugs/1664-old-batch-view-is-promoted.md) | A view whose last load was 400 days old was promoted |
| [1665](bugs/1665-model-error-shows-a-value.md) | A model's error showed a restricted value to every token |
| [1670](bugs/1670-dot-key-refuses-a-bucket.md) | One unrelated key refused every load from its bucket |
| [1700](bugs/1700-snapshot-undone-by-backlog.md) | Older changes undid the snapshot after a migration |
| [1701](bugs/1701-composite-key-loses-rows.md) | A primary key of two columns lost rows |
| [1702](bugs/1702-edited-reading-keeps-deleted-rows.md) | A mended time zone or path kept deleted rows |
| [1703](bugs/1703-topic-without-its-snapshot.md) | A topic without its snapshot passed for an empty table |
| [1704](bugs/1704-restored-database.md) | A database that went back in time kept its lost changes |
| [1705](bugs/1705-clocks-and-positions-misorder.md) | A fast clock, a compressed log and a grown topic misordered changes |
| [1706](bugs/1706-reload-counts-twice.md) | A table that was truncated and filled again counted twice |
| [1707](bugs/1707-filtered-snapshot.md) | A filtered snapshot deleted rows, and a dropped TRUNCATE kept them |
| [1708](bugs/1708-settings-that-drop-changes.md) | `apply` took settings that drop or alter changes |
| [1709](bugs/1709-unseen-statements.md) | Statements changed rows unseen |
| [1740](bugs/1740-cut-answer-passes-for-whole.md) | A cut answer of the object store passed for a whole one |
| [1741](bugs/1741-one-answer-decides-a-deletion.md) | One answer of the store decided deletions, purges and restores |
| [1742](bugs/1742-archive-knew-of-a-later-state.md) | A cluster went back in time, or was founded again, although its archive knew better |
| [1743](bugs/1743-rebuilt-primary-leaves-a-hole.md) | A rebuilt primary left a hole in the restore points |
| [1744](bugs/1744-restore-carries-future-times.md) | A restore from before a leap of time carried future instants along |
| [1745](bugs/1745-needless-waits-for-the-archive.md) | Scores and rollbacks waited for an archive that they did not need |
| [1770](bugs/1770-export-loses-a-shard.md) | An export that ran short of memory lost a shard, and succeeded |
| [1771](bugs/1771-stopped-export-leaves-a-table.md) | A stopped, killed or failed export passed for a table |
| [1772](bugs/1772-missing-header-ends-a-cursor.md) | A missing header ended an export's cursor |
| [1773](bugs/1773-summary-hides-what-is-gone.md) | An export's summary did not say what was gone or late |
| [1774](bugs/1774-second-try-imports-half-a-stream.md) | A second Python call imported the rest of a reader |
| [1775](bugs/1775-unfinished-folders.md) | An unfinished job's folder, or a table's, loaded as plain files |
| [1776](bugs/1776-source-takes-the-decisions-name.md) | A source could take the name of the decision log |
| [1777](bugs/1777-resume-publishes-half-a-load.md) | `loads resume` published 5,000 of 8,000 rows |
| [1800](bugs/1800-summary-lacks-a-field.md) | A later view's `latest_per` or `newest` was scored on nulls |
| [1801](bugs/1801-whole-months-miss-rejects.md) | Whole months were not marked for a reject in their first month |
| [1802](bugs/1802-month-ago-by-utc.md) | Under `ago: 1mo`, a derived feature over a stored view had UTC's time |
| [1803](bugs/1803-live-fold-keeps-purged-rows.md) | A live fold went on counting rows that a retention had purged |
| [1804](bugs/1804-purge-takes-replays-beside-months.md) | A purge took the replays of a model that has whole months |
| [1805](bugs/1805-unknown-entity-changes-with-upkeep.md) | One snapshot gave two values of `_unknown_entity` |
| [1806](bugs/1806-whole-months-hold-retention.md) | Whole months held a retention back by up to a month |
| [1807](bugs/1807-earlier-time-hides-lag.md) | An earlier event time hid a stream's lag |
| [1808](bugs/1808-ago-silences-a-warning.md) | One model with `ago` silenced a revert's warning for all |
| [1809](bugs/1809-hole-ahead-of-a-window.md) | A promotion ignored a hole that its window had yet to reach |
| [1810](bugs/1810-late-record-blanks-added-feature.md) | A view's added feature was a plain null if an older record came after the apply |
| [1811](bugs/1811-hole-in-a-view-stops-ago.md) | One forgotten load of a batch view stopped every score of a model with `ago` |
| [1812](bugs/1812-closed-hole-stops-scores.md) | Closing a hole between loads turned marked scores into refusals |
| [1830](bugs/1830-repeated-work-dies-silently.md) | One exception ended the supervisor of the Kafka readers for good |
| [1831](bugs/1831-starved-compiler.md) | A node that restarted under load starved its compiler, and was ready while cold |
| [1832](bugs/1832-door-refuses-what-could-wait.md) | Half a second of a crowded core had calls refused that could wait five |
| [1833](bugs/1833-crowded-node-stays-ready.md) | A node whose core other programs took was not called slow |
| [1834](bugs/1834-pause-blames-an-entity.md) | One pause got a dealer 409 for a minute |
| [1835](bugs/1835-refusals-outlast-a-backlog.md) | Scores got 429 for seconds after a stream had caught up |
| [1836](bugs/1836-healed-node-kept-out.md) | A sound node was kept out for minutes, and a verdict kept its first reason |
| [1837](bugs/1837-unpaced-catch-up.md) | A node that returned was sent its log at full speed |
| [1838](bugs/1838-stream-given-up.md) | A stream that was over 10 s behind no longer came first |
| [1839](bugs/1839-hand-overs-and-empty-tests.md) | One hiccup cost seven hand-overs, and two tests could not fail |
| [1840](bugs/1840-dealers-pause-every-team.md) | Scores of large dealers stopped every team for tenths of a second |
| [1841](bugs/1841-broken-link-test-waits.md) | A failed trial of a link could go unnoted, and `BrokenLinkTest` ran out of time |
| [1860](bugs/1860-two-names-of-a-field.md) | Under `renamed`, a record with both names kept whichever came last |
| [1861](bugs/1861-spark-misses-columns.md) | Spark's writer missed a collated `DELETE`, and a field that was added during its shuffle |
| [1862](bugs/1862-python-nulls-a-new-field.md) | Python stored nulls for a field that was added while its call ran |
| [1863](bugs/1863-left-out-member-of-a-dict.md) | Python turned a dict's left-out member into a null |
| [1864](bugs/1864-batch-erases-unseen-values.md) | A batch erased an optional value that its staging had not seen |
| [1865](bugs/1865-one-table-two-readings.md) | Python and the command line read one table differently |
| [1866](bugs/1866-wrapped-word-of-deletion.md) | A word of deletion was missed if it was padded, in bytes, nested or printed |
| [1867](bugs/1867-booster-must-be-told-its-code.md) | A booster whose code for null looked like any value was served with other scores |
| [1868](bugs/1868-usual-credit-models-refused.md) | Seven usual models were refused |
| [1869](bugs/1869-retried-discard-says-none.md) | A retried discard or replay of rejects said that it had done nothing |
| [1870](bugs/1870-binary-tensors-get-no-cause.md) | A call with binary tensors was not told to send JSON |
| [1890](bugs/1890-changed-key-of-changes-an-answer.md) | Changing a field's `key_of` changed an old answer |
| [1891](bugs/1891-reject-keeps-anothers-key.md) | A reject kept the key of a purged borrower |
| [1892](bugs/1892-key-dated-ahead-outlives-purge.md) | A key in a row that was dated ahead outlived its purge |
| [1893](bugs/1893-split-keeps-a-purged-key.md) | After a split, a purged key stayed in the sibling's files |
| [1894](bugs/1894-restore-forgets-key-of.md) | A restore forgot a later `key_of` |
| [1895](bugs/1895-erasure-makes-a-load-contradict-itself.md) | An erasure made a load contradict itself |
| [1896](bugs/1896-purged-key-in-an-undeclared-field.md) | A purged key stayed in a field that nobody had declared |
| [1897](bugs/1897-erasure-in-a-fault-marks-for-an-hour.md) | An erasure during a fault marked its key for an hour |
| [1898](bugs/1898-inference-denies-a-withdrawal.md) | An inference call denied a withdrawal |
| [1899](bugs/1899-reverted-patch-needs-purged-rows.md) | Reverting a patch made a holder's scores 410 |
| [1900](bugs/1900-truncated-view-is-gone-for-good.md) | Under a retention, a truncated change feed's view was 410 for good |
| [1920](bugs/1920-refusals-fill-a-round.md) | A pipelined flood's refusals filled a loop's rounds, and its queue hardly ran |
| [1930](bugs/1930-clients-swamp-one-node.md) | Many Java clients swamped one node together |
| [1950](bugs/1950-long-yields-starve-the-write-path.md) | Long yields could starve the write path |
| [1960](bugs/1960-filler-floods-the-cache.md) | A large load pushed other views' rows out of the cache |
| [1970](bugs/1970-busy-door-refuses-what-could-wait.md) | A busy node refused plain callers that could have waited |
| [1971](bugs/1971-takeover-cuts-the-loops.md) | Taking partitions over cut the loops to a sixth |
| [1972](bugs/1972-verdict-follows-the-requests.md) | A verdict of slowness followed the requests from node to node |
| [1980](bugs/1980-transaction-shows-in-part.md) | A change feed showed a transaction in part |
| [1981](bugs/1981-defaults-for-nulls.md) | An edited connector sent defaults for nulls |
| [1982](bugs/1982-mysql-restore-unseen.md) | A restore of MySQL, and its filtered snapshots, went unnoticed |
| [1983](bugs/1983-mysql-stays-stale.md) | Neither a TRUNCATE nor a blocking snapshot ended a MySQL table's staleness |
| [1984](bugs/1984-twin-lacks-a-field.md) | The wrong one of two rows with one id stayed |
| [1985](bugs/1985-zone-law-keeps-deleted-rows.md) | A zone's new rules kept deleted rows |
| [1986](bugs/1986-another-publications-heartbeat.md) | Another publication's heartbeats vouched for a table |
| [1987](bugs/1987-clock-leaps-in-a-backlog.md) | A database's clock that leapt hid a backlog, and broke a new table |
| [1988](bugs/1988-lag-after-a-snapshot.md) | A change feed lagged for seconds after a short snapshot |
| [2220](bugs/2220-recovery-before-a-leap-is-not-backed-up.md) | A cluster that was recovered from before a leap of time was not backed up |
| [2221](bugs/2221-streamed-correction-erases-a-value.md) | A streamed correction erased the optional value that it left out |
| [2222](bugs/2222-second-key-scores-as-zeros.md) | A score with a mistyped second key counted zeros |
| [2223](bugs/2223-sparks-old-calendar.md) | Very old dates that Spark wrote in its `LEGACY` mode were read some days off |
| [2224](bugs/2224-nine-faults-of-the-console.md) | The console showed a wrong formula, and all well while a batch table stopped scores |
| [2225](bugs/2225-replay-across-a-truncation.md) | A view's replayed reject undid a later correction across a broker's truncation |
| [2226](bugs/2226-last-disk-stops-at-any-model.md) | The last disk stopped at any lost split, model or gate result |
| [2227](bugs/2227-padded-key-below-a-padded-header.md) | A padded key lost its spaces if the header was padded too |
| [2228](bugs/2228-first-process-loses-decisions-unaudited.md) | A node's first process could lose decisions with its disk, and leave no audit entry |
| [2229](bugs/2229-losses-that-were-weighed-and-left.md) | Losses and unmarked answers that were weighed and left |
