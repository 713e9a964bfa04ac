# Nodes called any address that a writer named, and rules mistook who was who

**Who found it.** A model, by reading the manual and the journal.

**How it showed.** A token with only the role `writer` names a port as its source's broker, and a node connects to it. An author registers with her token, and approves that version with her JWT. After a change of issuer, a person with the `sub` of someone at the old one passes for them.

**Cause.** Nothing limited the addresses that nodes call. A token did not say whose it was. `Identity.name` had the subject alone.

**Fix,** from level 5.

- `AddressRules`: an address that no table has needs an administrator. The tables are the list, so there is no setting, and those in use stay.
- A token may name its holder, and must under single sign-on if it can register or approve. `Holders` takes two names for one person if their holders match, if a token is named as the username, or if the subjects match at any issuers, since an issuer may only have moved.
- Nothing tells whose a token without a holder is. So it and a person can't approve each other's versions until `furrow tokens set-holder` has said. Replacing the token would not do, since it stays the author of its versions.
- People of any issuer but the first are named `oidc:ISSUER#SUB`, so no stored name changes. A block that is turned off is kept, to remember which was the first.

**Left.** Two tokens without holders count as two people, as they must without single sign-on. An administrator can make a token under any holder. A broker that an administrator has let in can name other brokers.

**Tests.** `AddressesTest`, `SignOnTest` and `AwkwardCallersTest.noNodeCallsAnAddressThatOnlyAWriterHasNamed`.

**Cost.** A new broker takes an administrator once, and so does each older token that registers or approves beside people who sign on.
