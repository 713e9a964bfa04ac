# After the upgrade from 0.3.0, an unchanged file reported a change

**Who found it.** A tester (a model).

**How it showed.** Its first apply said that a stored view "gains uses or inputs".

**Cause.** The upgrade made fields optional in the view's table, and not in its definition.

**Fix.** From level 5, a file that changes neither a stored view's table nor its team leaves the view alone. Migrating the view too would have missed clusters that have upgraded already.

**Test.** `DeclaredFieldsTest.aViewsFileFromBeforeTheUpgradeChangesNothing`.
