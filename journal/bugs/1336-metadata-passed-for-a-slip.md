# A tool's own field passed for a slip in a name

**Found by** a tester (a model).

**How it showed.** A sound record with `_version` or `__table` was rejected, if it left out an optional `version` or `table`.

**Cause.** The fix of [1113](1113-mended-producer-ends-the-mark.md) ignored all underscores.

**Fix.** Two names are not alike if only one starts with an underscore.

**Test.** `TopicMishapsTest.aFieldThatIsMisspeltAfterUseIsMarked`.
