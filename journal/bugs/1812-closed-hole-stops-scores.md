# Closing a hole between loads turned marked scores into refusals

**Found by** a tester (a model).

**How it showed.** A batch source had no load for a holiday. After `furrow gaps close`, every score got 409, and nothing but a load undid that.

**Cause.** A hole counted as covered only while its gap was open or accepted.

**Fix.** From level 7, what was a hole at the close is whole, as the manual says. A close under a load vouches for nothing, so that load's revert records the hole again. Refusing the close was simpler, but would have left the tables that have one refused.

**Test.** `LackingRowsTest`.

**Cost.** None.
