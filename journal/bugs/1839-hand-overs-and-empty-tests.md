# One hiccup cost seven hand-overs, and two tests could not fail

**Found by** a reviewer (a model).

**How it showed.** `PlacerTest` had lost its bound of 4 hand-overs after it failed with 7. `BackgroundTest` passed when background work paid nothing.

**Cause.** Balancing gave shards to a node that was late on another shard, and to one that had its share, which later passed them on. `BackgroundTest` set its limit an hour ahead, which began each test 500 ms in debt.

**Fix.** Balancing skips a node that is late anywhere, and one that has its share while a lighter member is current. An allowance takes the time for which a limit holds.

**Test.** `PlacerTest` has its bound again. Two tests of `BackgroundTest` fail when nothing is charged.

**Cost.** While a returned node waits for its primaries, the others may stay uneven.
