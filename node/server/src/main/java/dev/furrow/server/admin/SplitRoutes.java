package dev.furrow.server.admin;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Role;
import dev.furrow.catalog.shards.Splits;
import dev.furrow.registry.Command;
import dev.furrow.registry.Result;
import dev.furrow.server.http.Access;
import dev.furrow.server.http.Bodies;
import dev.furrow.server.http.Changes;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.RouteGroup;
import dev.furrow.server.http.Routes;
import dev.furrow.timeline.Timeline;
import org.jspecify.annotations.Nullable;

/** Raises the number of shards, and tells how far that has got. */
public final class SplitRoutes implements RouteGroup {
  private record Order(@Nullable Integer to) {}

  private record Standing(int shards, int wanted, boolean splitting) {}

  private final Timeline timeline;
  private final Changes changes;

  public SplitRoutes(Timeline timeline, Changes changes) {
    this.timeline = timeline;
    this.changes = changes;
  }

  @Override
  public void addTo(Routes routes) {
    routes.get("/v1/shards", Access.ANY_TOKEN, _ -> standing());
    routes.post("/v1/shards/split", Access.role(Role.ADMINISTRATOR), this::split);
  }

  private Result.Done split(Request request) {
    int count = Bodies.required(request.json(Order.class).to(), "to");
    return changes.submit(request, new Command.SplitShards(count), Result.Done.class);
  }

  private Standing standing() {
    Catalog catalog = timeline.catalog();
    Splits splits = catalog.splits();
    return new Standing(
        catalog.shardMap().count(),
        catalog.shardMap().founded() + splits.wanted(),
        splits.underWay());
  }
}
