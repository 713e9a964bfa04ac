# A stolen identity folder gave tokens that were made later

**Who found it.** A tester (a model).

**How it showed.** After a whole move to a new authority, a token was made under the `Idempotency-Key` `deploy`. The old `identity.json` gave its secret.

**Cause.** A retry must come to the same secret, so that was signed from the maker's name, the token's name and the key. A plain caller's key can be guessed.

**Fix.** From level 5 the maker's credential is signed in place of its name. No node stores that.

**Rejected.** A random value kept with the remembered answer. The registry's log and every backup would then give the secret to whoever has the folder.

**Test.** `LapsedRightsTest.theIdentityFolderAndAGuessedKeyDoNotGiveATokensSecret`.

**Cost.** A retry with a renewed JWT is refused as a reused key. Revoke that token and make another.
