package dev.furrow.server.archive;

import dev.furrow.catalog.access.Role;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Changes;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.timeline.Timeline;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives a running cluster its archive. */
public final class ArchiveRoutes implements RouteGroup {
  private record Wanted(String url, @Nullable Duration restoreWindow) {}

  private final Timeline timeline;
  private final Changes changes;

  public ArchiveRoutes(Timeline timeline, Changes changes) {
    this.timeline = timeline;
    this.changes = changes;
  }

  @Override
  public void addTo(Routes routes) {
    routes.post("/v1/archive", Access.role(Role.ADMINISTRATOR), this::set);
  }

  private Object set(Request request) {
    Wanted wanted = request.json(Wanted.class);
    ArchiveUrl url = new ArchiveUrl(wanted.url());
    ArchiveSettings former = timeline.currentCatalog().archive();
    if (former == null) {
      NodeArchive.prepare(url);
    }
    Duration window =
        Objects.requireNonNullElse(
            wanted.restoreWindow(),
            former == null || former.restoreWindow() == null
                ? ArchiveSettings.USUAL_WINDOW
                : former.restoreWindow());
    Command set = new Command.SetArchive(new ArchiveSettings(url, window));
    return changes.submit(request, set, Result.Done.class);
  }
}
