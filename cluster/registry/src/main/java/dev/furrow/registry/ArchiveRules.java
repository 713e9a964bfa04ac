package dev.furrow.registry;

import dev.furrow.catalog.Change;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.Durations;
import dev.furrow.core.FurrowException;
import dev.furrow.core.backup.ArchiveSettings;

/** Where the archive is. */
final class ArchiveRules {
  private ArchiveRules() {}

  static Result set(Deliberation deliberation, ArchiveSettings settings) {
    deliberation.actor.require(Role.ADMINISTRATOR);
    ArchiveSettings former = deliberation.catalog.archive();
    if (former != null && !former.url().equals(settings.url())) {
      throw FurrowException.refused(
          "the archive is at %s, and may have the only copy of old history, so its URL stays"
              .formatted(former.url()));
    }
    if (!settings.equals(former)) {
      record(deliberation, settings);
    }
    return deliberation.done();
  }

  static void record(Deliberation deliberation, ArchiveSettings settings) {
    deliberation.change(new Change.PutArchive(settings));
    String detail =
        settings.restoreWindow() == null
            ? "no restore points"
            : "restore window " + Durations.format(settings.restoreWindow());
    deliberation.audit("set_archive", settings.url(), detail, null);
  }
}
