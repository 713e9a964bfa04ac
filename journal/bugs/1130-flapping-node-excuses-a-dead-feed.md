# While one node kept failing, a monitor passed a version that refused everything

**Who found it.** A tester (a model).

**How it showed.** One node of three was paused for five seconds in every eight, and the others served. The holder's own feed then died. After 100 s and 1,329 refusals its monitor was `passing`. Without the pauses it rolled back in 9 s.

**Cause.** `Interruptions` joined those that lay within 30 s of each other into one, which never ended and excused every feed that stopped during it.

**Fix.** They are kept apart, now by [the rule of 1233](1233-restart-excuses-a-dead-feed.md). A feed's time runs from the one that stopped it, and stands still only during later outages. A failover is none.

**Test.** `InterruptionsTest.aNodeThatKeepsFailingExcusesNoFeedForLong`.

**Cost.** None but that of [the next fix](1131-outage-blames-sound-versions.md). A feed that dies by itself during a failover is still excused for 30 s.
