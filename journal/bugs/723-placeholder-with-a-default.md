# A deletion was lost if a column had a default

**Found by.** A tester (a model).

**How it showed.** A deletion went to entity 0, and the real row counted on: 9,100 for 100.

**Cause.** A placeholder was recognised by its blank fields, but Debezium gives an unlogged column its default.

**Fix.** No record shows whether its entity is real. So a deletion of entity 0 is refused unless the table says `whole_deletions: true`. Outside a topic, one that names no field still passes.

**Tests.** `DatabaseModelTest`. `JsonRowsTest`.

**Failed attempt.** We first let a record without fields pass too. The test then renamed the fields.

**Limit.** An entity column that has a default of its own, in a database that does not log whole rows, still can't be told from a real one.
