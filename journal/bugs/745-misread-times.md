# Three kinds of time were misread

**Found by.** A tester (a model).

**Showed.** `/push` put `2026030112` in 2034. Under a format with a quoted `'Z'`, noon UTC was local noon. A birth in `64` was in 2064.

**Cause.** A push dropped the table's format, and took digits for seconds. A quoted zone is mere text to the formatter. Only an event's time was checked against the
future.

**Fix.** A push refuses digits that a post would read otherwise. A zone that the text spells counts, also where the format quotes it. A field's two-digit year over five
years after its row is refused, unless the format gives the first year, as in `yy{1930}`, which needs level 5.

**Tests.** `EveryWayInTest`, `LiteralZonesTest` and `DeclaredFieldsTest`.

**Cost.** Far maturities with two-digit years need the braces. So does a birth of the last 15 years.

**Births of the very old.** One of someone over 94 passed a century late, since it looks like a card's expiry. Only the field's name tells them apart, so a name that says birth now gets the stricter limit (`DeclaredCenturyTest`).
Under another name it still passes. To refuse every date after its row would stop streams of plain due dates, and still miss those over 100.
