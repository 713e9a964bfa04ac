# A node that was behind answered 403 to rights that had been granted

**Who found it.** A tester (a model).

**How it showed.** A node missed an apply and was then cut off. A newly listed group's JWT, and a team that was added to `readers`, got 403 there, which nobody retries.

**Cause.** Only unknown tokens and `not_found` were confirmed with the registry.

**Fix.** `NotFoundCheck` confirms every call's `forbidden` too, and `Tokens` each refusal that rests on the `oidc` block. A first attempt missed a route's own check of a JWT's role.
A second missed a handler's, which was repeated with the old roles. That now gets 503 if the JWT's rights have changed.

**Test.** `StaleRefusalsTest`, `TokensTest`.

**Cost.** Such a 403 waits for a tick.
