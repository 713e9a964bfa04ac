# One Feast lookup of texts got 429 on an idle cluster

**Found by** a tester (a model). The fix of [1080](1080-texts-of-many-parts-kill-nodes.md) caused it, and no release has it.

**Showed.** A lookup of 100 entities asked for a text of 3,000 characters at twelve `ago`s. One call of nine was refused with one caller, and five of nine with three. 0.4.0 answered all.

**Cause.** The room for long texts fits 24 of a team's requests, and refused the next at once. A lookup makes 30 at a time.

**Fix.** A request waits up to 5 s for that room, as a large answer does for its own, and holds no thread meanwhile.

**Test.** `HeavyRequestsTest.aFewLookupsOfLongTextsAreNoCrowd`. A first form, with one caller and three parts, passed without the fix.

**Cost.** A real crowd gets its 429 later, and more of it is evaluated.

**Remainder.** In a crowd, a lookup whose instant aged past 5 s blamed a healthy copy. Its 503 now says that it took too long, as a score's does. `SlowScoreTest` shows it.
