# A declared century put events a hundred years back

**Found by.** A tester (a model).

**Showed.** Under `dd.MM.yy{1920}`, an event of 2026 was confirmed, and lay in 1926, outside every window. The manual's `yy{1930}` would have done so from 2030. The fix
of 745 brought this, and no release had it.

**Cause.** A table has one format, so the years that suit its births hold for its events too.

**Fix.** Under a declared century, an event's time in the format is refused if it lands before 1970.

**Tests.** `DeclaredCenturyTest`.

**Cost.** So old an event must be spelt in RFC 3339. A field past the hundred years still reads as declared.
