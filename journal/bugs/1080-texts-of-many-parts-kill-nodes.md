# The texts of a request's parts filled every heap

**Found by** an engineer (a model), in [the audit of bounds](../bounds-audit.md), from a lead of a tester (a model).

**Showed.** Thirty reads of 720 kB of text at 64 different `ago`s ran all three nodes out of memory. One alone got 413.

**Cause.** Each part had the limit on text to itself. Their sum was checked only once all had arrived, and nothing took room.

**Fix.** Parts that are asked at once share 32 KiB of text. If one has more, the request takes room, asks for its parts one at a time at the same instant, and stops at the limit.
The allowance goes in a field that 0.4.0 ignores for such reads, so its nodes answer as before.

**Test.** `HeavyRequestsTest.longTextsOfManyPartsAreRefusedBeforeTheyAreAllGathered`.

**Cost.** A request with longer texts evaluates its parts twice, and then takes a round for each. Any other pays one more stage of a future, which was not timed.

**Left.** The room is given back when the gathering ends, a moment before the answer is written. The refusal still costs a read of every part:
thirty at once took 16 s on a starved machine, where 24 of another team's 88 writes took over 3 s on every node.
