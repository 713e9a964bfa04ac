# A push refused times in the table's own format

**Found by.** `EveryWayInTest`.

**Showed.** `/push` refused `29.03.89` under `time_format: dd.MM.yy`, and advised declaring a format.

**Cause.** A push was always read by Feast's rules.

**Fix.** A push with a time that Feast would never spell so is read by the table's rules.

**Tests.** `EveryWayInTest`.

**Cost.** None.
