# A zone that a row spelt by its id went by the reader's Java

**Found by** reading what [1321](1321-older-java-reads-rows-by-old-law.md) left. Under `time_format: yyyy-MM-dd HH:mm VV`, a node with an older Java stored a time an hour from where its peer did.

**Fix.** A table whose format can name zones keeps a digest of each zone's rules, from the newest Java that any node has had. An older reader refuses a row in just those zones whose digest differs, since it can't know the offset.

**Not chosen.** To keep the rules of all 600 zones, which every writer would fetch with the schema. To refuse every zone on an older Java, which would stop such a topic during each update of Java.

**Test.** `ZoneRulesTest`.

**Cost.** About 5 KB in the catalog for each such table.
