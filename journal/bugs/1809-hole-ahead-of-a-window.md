# A promotion ignored a hole that its window had yet to reach

**Found by** a tester (a model).

**How it showed.** A version with `ago` was promoted, and all its scores were refused once that time had passed. The other way round, whole months were refused for a hole in the month that they leave out.

**Cause.** Promotion and reads shared one range, which was too short for the first and too long for the second.

**Fix.** From level 7, whole months need only their own times. A promotion also looks from the window's end up to the present: a hole or an open gap there refuses it, and an accepted gap warns. Reverts, reopened gaps and applies are held against the same.

**Test.** `HolderGuardTest` and `EarlyEndsTest`.

**Cost.** None.
