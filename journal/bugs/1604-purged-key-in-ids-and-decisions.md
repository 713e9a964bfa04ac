# After `purged`, a branch's ids and another entity's decision gave the key back

**Found by** a tester (a model), as what [1540](1540-purged-rested-on-a-search.md) left.

## Ids

| Option | Why not |
|---|---|
| Refuse an `id` that is named as an entity type | A borrower's loans with `id: loan_id` are the plainest table that a lender has. |
| Never say `purged` while such a row exists | True, but nobody could do anything about it. |
| Give the row a stand-in id | Versions in two files would be two rows until both were rewritten, blocks would have to be sorted again, and ties would change their order. |
| **Take the whole row, by the same note that nulls a field** | Chosen. The row's identity has the key, as under a composite key. Any subset of its versions can go in any order. |

The price is that every value of that table is marked while its window has the row, and earlier instants get 410. An entity that loses its only rows stays known, or copies would differ.
A row that is sent again is dropped, and in a load becomes a retraction, since loads are counted.

**Instants that never saw the row** got 410 too, as when its load was pending at the erasure. A note now has the first instant at which any of its versions showed. An import's has none, since training simulates it.

**A flattened feed** looks ids up as it applies its log, so copies that purge hours apart would differ. It was left out, and `purged` was untrue. It now holds up the purge, and its upgrade step frees that.
A test then found the id in four companions after the step, so those are searched and purged too. That also finds the stamps whose rows a retention has taken.

**A change feed's view** has the id only in its stamps, and a hash of it in its rows, which for a number can be reversed. Taking the rows would have needed every look-up of a latest row to heed notes, and 410 for earlier instants.
So the purge takes the stamp, and blanks the hashes at that entity and time, since nothing tells whose each is. No value changes. The price is that the row's later changes are dropped, and a rival of the same time can't be served again, so values are marked until the entity has a later row.

## Decisions

A merchant's decision that names the borrower is the merchant's record, so it stays, with `(erased)` for the key. Readers show that from the erasure on, so they need no note, and the purge only writes what they show.

A null or a missing key was the first plan. But a replay takes a null for a real one, and a gate counts a missing key against its candidate. `Gatherer` and `Inputs` take the word for a value that is gone, so no path can score it.
A tester (a model) then found the key in a refusal that quoted an input, and in a node's recent calls, and that one such label failed a whole training set. A numeric column can't hold the word, so there the label travels as a retraction, which `Inputs` takes for gone.

**Tests.** `NamedKeysTwinTest`, `ErasedIdsTest`, `ObstaclesTest`, and `NamedKeysTest`, which searches a real node's files.

**Cost.** Each purge reads the `entities` and inputs of every decision, and parses those that have an erased type's name. Not timed.
