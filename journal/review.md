# A second reading of the speed work

The work after the first release added caches and packed formats to the paths that must never be wrong. All of it was read again,
by someone who had not written it, for an input that gives a wrong answer or loses data. None was found. What was found:

| Found | How | Done |
|---|---|---|
| The store's model test checked `StoreReader.events`, but the product had moved to a twin that leaves large blocks uncut. | Looking for callers | One method, which both use |
| The evaluator's model test never used a window remembered from blocks in memory: 0 of 2,167 hits. Nor did it revert a load. | Counting hits | A busy borrower (192 such hits), and reverts. 105 histories passed. |
| A registry member of the first release crashed in a loop on the new Kafka commands, once an upgraded node led. | Upgrading three nodes one by one. Every score was answered and all 58,580 events counted once. | See [upgrades](upgrades.md) |
| With every copy's disk gone, `status` said `catching_up` for ever, and scores advised looking at the lag. | Deleting `shards` and `wal` on all nodes | A copy that no peer can help is `stranded`, and the error names the way out. |
| A fault run passed if every backup failed, and then restored nothing. | Reading the checker | The run then takes one more, which must finish. |
| An ONNX file registered without `--verify` can score otherwise than its library, silently. | The docs' caveats | The command line says so. Requiring it would break scripts. |
| `start_from` later than `complete_from` skipped records that windows counted as covered. | The docs' caveats | Refused for a new table. A topic that was empty until then can start from `earliest`. |
| A misspelt query parameter was ignored, so `?asof=` gave today's holder of an alias. | Reading the routes | Refused, like a body's field |

Remembered windows are safe for one reason: they are keyed by immutable blocks, and used only where the read's own visibility left
those blocks whole. A load, revert, retraction or old `as_of` masks a block, and compaction gives it a new name.

## Tests whose limits changed

| Change | Against the promise |
|---|---|
| `Nemesis.recover`: whole twice within 2 minutes. It was whole within 2 minutes, and again within 5 s. | It is the documented limit. It accepts a cluster that wavers for longer than 5 s, which nothing promised, and no longer one that takes 125 s. |
| `ShortMixTest` runs its full workload on two cores. | Stricter |
| The log's damage test writes 9 MiB, since smaller entries are now read from memory. | The same check |
| The test of partition placement became `ConsumersTest`. | It follows the new rules. |
| The checkers of writes, aliases and reads | Only additions |

## Libraries

| Suspected | Result |
|---|---|
| Netty passes on a body that was cut short, or reads one with two lengths. | No. Cut, badly chunked and doubly framed bodies stored nothing. `HEAD` and absolute URLs get 404. |
| ONNX Runtime frees its environment in a shutdown hook, beside ours that finishes requests. | 860,000 runs after that hook did not crash, 350,000 of them with freed memory poisoned. Loading a model at that moment can crash a node that is stopping (its issue 31352). |

## Left as it is

- ONNX Runtime picks kernels by processor, so a network's last bits may differ between unlike nodes. Not measured: it takes two kinds.
- A `Dropout` exported in training mode is random, and is not screened out.
- A node that is killed leaves ONNX Runtime's 24 MB of libraries in the temporary folder.
