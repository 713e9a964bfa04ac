# Seconds under `time_unit: ms` landed in 1970

**Showed.** A producer sent seconds. Its rows were stored in January 1970, outside every window, and a sum was a plain 100 for 150.

**Fix.** Too fine a unit gives a year past 9999, which was refused already. Too coarse a one divides the time by 1,000 or more, so it lands within weeks of 1970; days and `yyyyMMdd`
under `s` land within a year. A number that lands within a year of the start of 1970 is refused.

| Option | Outcome |
|---|---|
| Refuse every time there, however it is spelt | No: the start of 1970 is a common date for a view's timeless rows, and a refusal needs a way out |
| Check only the event time | No: a `timestamp` field in seconds is as wrong |
| Check fields as strictly as the event time | No: borrowers were born in 1970. A field passes on a whole quarter of an hour, which is midnight somewhere. One mistaken date in 125 does too, and the others show the mistake |
| Check only bare numbers | No: seconds in Avro's `timestamp-millis`, or read by pandas as nanoseconds, are the same mistake. A typed event time is checked as a field's number is |
| Trust every spelt time | The first build did. But Python sends `pd.to_datetime(seconds)` spelt, as a CSV has it, and a binary batch took Java's milliseconds. Those have a fraction of a second, which is now refused in any form. A timeless row's `00:00:01` passes |

Retractions were exempt at first, so that rows stored there earlier could be removed. But one in the wrong unit would miss its row without a word, and an old row can be retracted by spelling its time.

**`time_format`** without `time_zone` meant UTC. An apply that sets a format now needs the zone. A table that has such a format already keeps it, and its file still applies.
`--time-format` needs the zone too: it had been left out at first, and put a label in Prague two hours late, where it saw its own future. A format that spells an offset needs none.

**Avro's dates and local timestamps,** and Debezium's, meant UTC in a table with `time_unit` and no `time_zone`. A unit says nothing of a zone, so they now need `time_zone` like any other,
and their records are rejects until it is given.

**Tests.** `MistakenUnitsTest`, `KafkaRecordsTest` and `DeclaredFieldsTest`.
