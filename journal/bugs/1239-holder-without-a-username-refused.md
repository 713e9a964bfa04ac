# The holder that `whoami` showed was refused

**Found by** a tester (a model). It was a lead from reading.

**How it showed.** For a JWT without a username, `whoami` shows `oidc:SUB`.

**Cause.** The fix of 1132 demanded a username of every person.

**Fix.** It is needed only if the cluster has a token that nothing but a name can tie to a person. The refusal then says which name to put first.

**Test.** `SignOnTest.aPersonWithoutAUsernameCanHoldTokens`.
