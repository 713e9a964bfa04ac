# An owner alone could promote a model that ranks backwards

**How it showed.** A gate of only `forbidden`, one with `auc: {min: 0}`, and a run on labels that were turned round each gave a promotion with no warning.

**Cause.** A gate passed when no check objected, even if none could.

**Fix.** A promotion needs a gate with a check that `screens`: one that takes a result, with a limit that a bad model can miss. It is judged at promotion and
not at `apply`, so that it covers the gates that exist, and a folder that holds one can still be applied. Nobody can check labels, so a promotion warns when only the model's own team measured it on a holdout, or vouched for it at all.

**Test.** `GateOwnershipTest`. Two cases of `GateEvasionTest` promoted through a gate of only `forbidden`, and now record a review too.

**Cost.** Such gates need another check before their next promotion.
