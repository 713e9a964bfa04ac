# Four tests were looser than before

**Found by** second readers (models), who compared them with commit f8ac3279.

| Test | What had gone | Now |
|---|---|---|
| `ExpiredTopicsTest` | Its oracle asked the product whether an entity is known. | It works that out from listed versions and loads, for both answers. |
| `TopicMishapsTest.soIsAChangeOfASourcesRow` | It skipped the first change after a large write, which took 18 MB. | It measures that change. |
| `EarlierTimesTest` | The late row had moved by a day, and the delay in the refusal went unchecked. | Both ends of a load are tried, on time and 1 µs late, and the delay is checked. |
| `test_feast.py` | The expected failure of [932](932-feast-on-demand-drops-mark.md), for a source that declares only `is_degraded` | It is back. |

**Fix.** Only the second then failed. `IdFinder` made objects for every version in an id's last write. It now stops at a change whose row still stands.

**Failed attempt.** Skipping a row whose neighbour replaces it: a retraction lies in another block.

**Left.** The oracle states what the product does: a key whose expired rows are all reverted stays known, if one load had hidden another's row.
