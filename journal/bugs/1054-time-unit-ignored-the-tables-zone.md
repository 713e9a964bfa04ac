# `--time-unit` ignored the table's zone

**Who found it.** A tester (a model).

**How it showed.** With a table in Tokyo's zone, `--time-unit ms` put pandas' zoneless times nine hours off, so a patched event counted twice.

**Cause.** The command asked for `utc_ms` or `local_ms` only if the zone was an option too.

**Fix.** It asks whenever the unit is an option.

**Tests.** `FileOptionsTest`.

**Cost.** Such a command must say which it means.
