# The console hid trouble

**Who found it.** A tester (a model).

**How it showed.** The first day was "Stable" against itself. So was a feature of 95% zeros whose rest went from 5 to 5,000. The list of models showed no failing monitor or withdrawn champion, and a gate's table no policy's check.

**Cause.** The pages did not ask. As for the zeros, every decile is 0, so all greater values share one bin.

**Fix.** The first day is the baseline, the list has both badges, and the table has each policy's checks.

Where four in five values are the same, `Bins` halves those on each side, and gives bins to what lies outside their range. Deciles of the rest would be left empty by chance in a sample of 100.

The first fix also left the first day's PSI untested, since its badge no longer showed it. The test now reads the number.

**Tests.** `namesakes.spec.js`, `distribution.spec.js` and `MeasuresTest`.

**Cost.** Gates and monitors use the same bins, so they can fail where they passed.
