# The console hid trouble

**Who found it.** A tester (a model).

**How it showed.** The first day was "Stable" against itself. So was a feature of 95% zeros whose rest went from 5 to 5,000. The list of models showed no failing monitor or withdrawn champion, and a gate's table no policy's check.

**Cause.** The pages did not ask. As for the zeros, every decile is 0, so all greater values share one bin.

**Fix.** The first day is the baseline, the list has both badges, and the table has each policy's checks.

**Open.** The feature of zeros is still "Stable". Gates and monitors use the same bins, so other bins would change their verdicts.

**Tests.** `namesakes.spec.js`, and `distribution.spec.js`, whose case of the zeros is expected to fail.
