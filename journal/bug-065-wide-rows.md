# A wide view with a deep history ended every node

**How it showed.** A view of 2,000 features with 9,000 rows for an entity ran all nodes out of memory.

**Cause.** Merges, waiting blocks and the tails in memory were sized in rows, and such a row takes 16 KB unpacked. A memory table's scratch rows were in no budget.

**Fix.** All three are sized in bytes, so wide tables get fewer rows. Scratch rows count toward the memory budget. Large bodies that a reader holds are bounded by their bytes instead of their number.

**Test.** `BusyEntityTest`, shape `WIDE`, ran out of a 64 MiB heap before.

**Cost.** A table of over 57 fields has smaller blocks, and so more of them. Existing blocks read as they are. Speed was not measured.
