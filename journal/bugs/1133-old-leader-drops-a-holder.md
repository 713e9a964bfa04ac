# During an upgrade, a token was made without its holder

**Who found it.** A tester (a model), on nodes of both releases.

**How it showed.** A new node answered 200 to a token with a holder, which then had none. Its person could have approved their own version with it.

**Cause.** Only the leader refused a holder below level 5, and one of 0.4.0 overlooks the field.

**Fix.** The node that takes the call refuses it too.

**Test.** `AccessRoutesTest`, with a stand-in for that leader. The run that showed it was repeated.
