# An older Java read rows by the old law, while windows counted the new

**Found by** a tester (a model), in the fix of [1110](1110-java-update-changes-a-read.md).

**How it showed.** Java was updated on one node. Dates that were then loaded through another lay an hour before midnight, and a week was a plain six days.

**Cause.** Windows went by the cluster's rules, and each reader of rows by its own Java's.

**Fix.** The registry puts the rules that it keeps for a zone into each table of that zone. Nodes, the command line and Spark read local times by the table.

**Test.** `ZoneRulesTest`, which also tests that a node reports a later law.

**Cost.** Each such table repeats its zone's rules. A zone that no feature counts, or that only a row or `--time-zone` names, went by the reader's Java, until [1607](1607-zone-spelt-by-its-id.md) ended the last of those.
