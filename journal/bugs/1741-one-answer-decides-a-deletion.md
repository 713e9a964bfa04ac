# One answer of the store decided deletions, purges and restores

**Found by** a tester (a model), as the reason why [a cut listing](1740-cut-answer-passes-for-whole.md) did so much harm.

**How it showed.** One empty list of roots condemned every object. The marks stayed for as long as a root named the file, so history was stored twice, and a second empty list deleted it.

**Cause.** Content has checksums, but absence had no check at all.

**Fix.** An absence takes two answers. The collector also needs a root of each shard, and stops if its list lacks a root that it knows of from another list, or has one that can't be read. An upload that fails its read-back is deleted only if two more reads agree on the damage. A marked object whose file a root names is deleted once the file has an intact standing one.

| Considered | Why not |
|---|---|
| List until two answers agree | Points and roots are added every second. The union needs no agreement, and errs towards keeping. |
| An object that sorts last, as the proof of a list's end | Earlier releases would read it as a root or a chapter, and it proves nothing about the middle. |
| Require a root of every copy | A node that is down before its first root would stop all collection. |
| Heal by deleting the mark | A paused collector may have decided on the object already. No clock makes that safe, so a condemned object still never stands again. |

Healing would have opened two holes. A purge remembered its suspects by their keys, so a healed file would have slipped out: it now goes by the SHA-256. And a read that had listed only the old object would have called the file lost: it lists again.

**Tests.** `WrongAnswersTest`; `LostWithdrawalsTest.noOneListing…`; `CollectorTest.aMarkOnALiveObject…` and the next three; `FaultyArchiveLinkTest`.

**Cost.** Collections, purges, pruning and restores list twice. A read of old history makes no further call. Healing reads each marked file once, for at most half of the leader's sweeping time. A store that gives the same wrong list twice can still hide another cluster's roots, a restore point or a file that is to be purged.
