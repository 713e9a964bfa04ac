# Keycloak, set up by the guide, gave a group's roles to others

**Who found it.** A tester (a model).

| Who made an administrator's token | Cause | Fix |
|---|---|---|
| A member of `/canteen/admins` | The guide's mapper named each subgroup by its last part. | The guide asks for full paths. |
| A person with a realm role `admins` | The scope `microprofile-jwt` puts roles into `groups`. | A role's name is no path, and the guide takes that scope away. |
| Whoever held a member's access token for another client | Keycloak adds audiences to it, and `Issuer` did not read `azp`. | A JWT with `azp` or `client_id` counts only for that client. |

A node can't tell the first two from a member's JWT, since the claims are the same. So an existing set-up needs the changelog's step.

**Rejected.** Refusing bare names if the issuer's URL looks like Keycloak's. That is a guess, and other issuers have only bare names.

**Tests.** `IssuerTest.aJwtIsOnlyForTheClientThatItWasIssuedTo`, and a namesake subgroup in the console's `signon.spec.js`.

**Cost.** A service that had JWTs of its own client, with Furrow's audience added, now needs a token.
