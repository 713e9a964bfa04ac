# An erasure showed `purged` while a reject had a key with `%40`

**Found by** a tester (a model). [Bug 1235's fix](1235-purged-misses-a-key-with-punctuation.md) caused it.

**Cause.** The search undid JSON's and URLs' escapes in one pass, so a key that needed the one and looked like the other was in no reading.

**Fix.** Each kind is also undone by itself, and a form's `+` is read as a space too.

**Test.** `SpellingsTest`.

**Cost.** Up to four times as many readings of a reject that has both kinds.
