# A record with a null entity marked a row that was deleted anyway

**Who found it.** `DatabaseModelTest`, in six of 10,000 stories.

**How it showed.** The value was right, and marked. In each, an id had belonged both to a borrower's row and to one with no entity.

**Cause.** Since [1055](1055-unlinked-row-counts-for-good.md) the latter's records may be updates of the former. In seeds 600 and 782 with files, `RowOwners` kept that doubt though the same write went on to delete the row.

**Fix.** Any later record of the row in that write ends the doubt.

**Right as it is.** In 138 with files, the two are in different partitions, without timestamps. The same records come from a row that is inserted, set to null and deleted, and then must not count.

**Left.** In 359 and 712 with files and 805 with ties, both partitions end with a deletion, so the order does not matter, but the mark stays. No fix was built.
A source's notes do not say which changes were deletions. A view keeps one doubt for each time, so ending this one could end another.

**Tests.** `aDeletionEndsTheDoubtOfAnUnlinkingInItsWrite`, and the next, which is expected to fail.
