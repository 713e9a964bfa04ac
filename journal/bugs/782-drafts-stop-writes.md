# A few small drafts stopped all writes, rollbacks and health checks

**Who found it.** A tester (a model).

**How it showed.** A reader sent a draft of 28 kB for each core, with 1,000 features over one that rests on 1,000 aggregates, and left. No node took a write or a rollback for over a minute.

**Cause.** A body's size was taken for its cost, so a small one was compiled on a virtual thread, which nothing interrupts. The check did not look at its ticket. An apply and its dry run did the same.

**Fix.** All three run on the `plan` threads, of which a team gets two of six. The check ends between features once its caller has left.

**Rejected.** The `slow` threads, which large bodies used. Busy keys' scores and large writes wait there.

**Test.** `LargePlansTest.smallDraftsOverALargePlanHoldUpNoWriteAndEndWithTheirCallers`.

**Left.** Each feature is still compiled with all that lies under it, so such a draft is slow for its own team.
