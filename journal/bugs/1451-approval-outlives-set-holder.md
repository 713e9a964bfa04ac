# An approval still counted after its holder proved to be the author

**Found by** a tester (a model), as a lead.

**How it showed.** One token registered a version and another approved it. `set-holder` tied both to one person, and the version was still promoted.

**Cause.** Holders were compared only when a result was recorded.

**Fix.** The verdict compares them too. An administrator's token may still approve a check that names no team. A person's roles are not kept, so such an approval from before the upgrade must be recorded again.
A holder must also be a JSON string now: `7` had passed for a name.

**Tests.** `SignOnTest.anApprovalStopsCountingOnceItsHolderProvesToBeTheAuthor`, `AccessRoutesTest`.
