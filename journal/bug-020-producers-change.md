# A producer inherited another's heartbeat

**Showed:** after `producers` was reordered or edited, a producer that was a day behind passed as current, and a promotion went through.

**Cause:** a lane was a place in the list, and a lane keeps its greatest watermark. A topic's partitions likewise kept what the old rule had allowed.

**Fix:** the catalog remembers who has which lane, so moving or dropping a producer changes no other's; a dropped one's lane follows the rest. When a
rule comes to ask for more, such as a new producer, the catalog notes the time, and only a watermark past that time counts. Heartbeats that wait
for a topic to be read are kept by name. Edits from before the upgrade apply as they did.

**Test:** `WatermarkChangesTest`.

**Cost:** after a producer is added, the stream is stale until every producer has passed that moment by a second, whatever lag a model tolerates.
