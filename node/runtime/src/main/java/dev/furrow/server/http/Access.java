package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;

/** Who may call a route. It is checked before the body is read, and again as the call starts. */
@FunctionalInterface
public interface Access {
  /** Needs no token. */
  Access PUBLIC = _ -> {};

  /** Any valid token. A route that changes the catalog leaves the rest to the registry. */
  Access ANY_TOKEN = _ -> {};

  /** Throws FORBIDDEN if the actor may not call the route. It depends on the actor alone. */
  void check(Actor actor);

  static Access role(Role role) {
    return actor -> actor.require(role);
  }
}
