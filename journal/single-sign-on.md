# Single sign-on

A lender's people have accounts at an identity provider, and nobody wants to hand out and revoke a token for each. These choices were made by reasoning; none was a question of speed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who is it? | `USERNAME oidc:SUB`, of which rules compare the second part | The username alone: an author could rename themselves and approve their own version. The subject alone: an auditor reads UUIDs. |
| Groups of two teams | Refused | The first team: a guess, which decides `run_by` and `readers`. All teams: one person would be both a model's owner and its reviewer. |
| The registry's check | The actor carries the signed claims, and the registry derives the rights again | Trusting the node, which may not have heard that a group was removed. A token for each sign-in: the catalog would grow with every JWT. |
| A JWT that is new to a node | Its connection pauses before the body, while one thread verifies | Verifying on the loop: anyone could spend the loop's time. A 503 and a retry: plain HTTP callers would fail once for each JWT. |
| Keys | A small holder of our own over Nimbus's parser and retriever | Nimbus's `JWKSourceBuilder`: callers can wait in it, and a remembered JWT must end with its key without asking anything that may wait. |
| The console's code exchange | In the browser, with the issuer's origin added to `connect-src` | On the node: a route without a token that makes outgoing calls. |
| Live traffic | Only if `callers` names the subject | By default: a decision records no roles, so a model's owner could send what suits the gate. |
| The provider in tests | Keycloak, from Maven Central | mock-oauth2-server, which is lighter but has no clients, redirect URIs or sessions to get wrong. |

Keycloak's ID tokens last five minutes by default, so a console without refresh tokens would have signed people out in the middle of a rollback.

On a cold three-node cluster and a busy machine, the first JWT took 302 ms, with the fetch of the keys, and the next three new ones 9 to 13 ms. The median of 300 scores, by turns
with a known JWT and with a token, was 3.5 and 2.6 ms, 2.8 and 1.9 ms, and 1.63 and 1.61 ms. The nodes were still warming up, and the JWT went first each time.
