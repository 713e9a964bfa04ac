# An author approved her version with a second token

**Who found it.** A tester (a model).

**How it showed.** Ann kept her token `ann` from before single sign-on, and got another with the holder `oidc:4711`. Neither could approve for her JWT, but each could for the other. A holder that ended in a space matched nobody.

**Cause.** The old token is tied to her by her username, which the holder lacked.

**Fix.** A person's holder must be `USERNAME oidc:SUB`, with no space at either end.

**Rejected.** Looking the username up in the audit log, which has only those who have changed something with a JWT.

**Test.** `SignOnTest.aHolderIsTiedToTheTokenThatHasTheirUsername`.
