package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.ArchiveSettings;

/** Where the archive is. */
final class ArchiveRules {
  private ArchiveRules() {}

  static Result set(Decision decision, ArchiveSettings settings) {
    decision.actor.require(Role.ADMINISTRATOR);
    ArchiveSettings former = decision.catalog.archive();
    if (former != null && !former.url().equals(settings.url())) {
      throw FurrowException.refused(
          "the archive is at %s, and may have the only copy of old history, so its URL stays"
              .formatted(former.url()));
    }
    if (!settings.equals(former)) {
      record(decision, settings);
    }
    return decision.done();
  }

  static void record(Decision decision, ArchiveSettings settings) {
    decision.change(new Change.PutArchive(settings));
    String detail =
        settings.restoreWindow() == null
            ? "no restore points"
            : "restore window " + Durations.format(settings.restoreWindow());
    decision.audit("set_archive", settings.url(), detail, null);
  }
}
