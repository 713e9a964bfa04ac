# Nodes call any address that a writer names, and rules mistake who is who

**Who found it.** A model, by reading the manual and the journal.

**How it showed.** A token with only the role `writer` names a port as its source's broker, and a node connects to it. An author registers with her token, and approves that version with her JWT. After a change of issuer, a person with the `sub` of someone at the old one passes for them.

**Cause.** Nothing lists the addresses that nodes may call. A token does not say whose it is. `Identity.name` has the subject alone.

**Open.** No fix was tried. The first two need new settings: a list of addresses, and a token's owner. The third changes names that are stored with every version and result, and that definitions may list.

**Tests,** expected to fail. `AwkwardCallersTest.noNodeCallsAnAddressThatOnlyAWriterHasNamed`, and `SignOnTest`'s `anAuthorWithATokenIsStillTheAuthorOnceSignedOn` and `oneSubjectOfTwoIssuersIsTwoPeople`.
The second ties the token to its owner only by its name, for want of any other way.
