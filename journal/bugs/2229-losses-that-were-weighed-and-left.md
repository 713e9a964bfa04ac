# Losses and unmarked answers that were weighed and left

**Found by** testers and engineers (models), over several releases. Each of these was only thought through for 0.7.0. None was built or tried.

| What stands | The fix that was weighed | Why it was left |
|---|---|---|
| A larger cluster's recovery drops rows that the registry's log lacks ([712](712-last-disk-drops-its-rows.md)). | Keep the fed catalog on every node, and fence and ask all before the first entry. | It is a new protocol, and there was no time to check it. It is still the fix. |
| A broker that is put back and trimmed to the very offset within 20 s skips records ([1562](1562-unchecked-places-passed.md)). | Drop the exception, or cut it to 5 s. | A reader that restarts just after a trim would mark a sound table, which is far commoner. A node would have to remember, across readers, since when it has been in touch with a topic. |
| A recreated topic before Kafka 3.1 | Refuse such brokers, or hold the watermark for 15 s. | No such broker was at hand to test either. |
| Under `ignore: "*"`, a renamed optional field reads as null. | Remember the names that a table has had, and refuse a new one in a row that lacks a field. | That refuses every new column beside a sparse field, which is what `"*"` is there to allow. Listing the names is safe today. |
| A promotion only warns of an accepted gap. | Refuse it unless the promotion names the gap. | It takes a new option in every client, and a recovery gives every table such a gap. The answers are marked. |
| Without an archive, all machines that are put back, or a founder without its file | | No input tells ([1742](1742-archive-knew-of-a-later-state.md)). |
| An outage of the archive that outlasts every copy's log | Cut a later store back. | See [711](711-gaps-in-continuous-backup.md). Later instants have the rows. |
