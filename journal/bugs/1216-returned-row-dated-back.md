# A returned row that was dated back went missing

**Who found it.** A tester (a model).

**How it showed.** Under `keyed_by_row` and `keyed_by_entity`, a view's row was deleted, inserted at a later time, and dated back before the deletion. It was a plain `missing`.

**Cause.** The return lay above the deletion's nulls, and `Outcome` then forgot the deletion. So nothing lifted them when the row went beneath.

**Fix.** Every deletion that a key returns above is kept for that key, whatever its kind.

**Tests.** `DatabaseModelTest` had no story with both settings. `CONNECTOR_KEYED_BY_ENTITY` failed for 14 of 100 seeds without the fix.
