package dev.furrow.catalog.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whoever makes a request: a token's holder, someone who has signed on, or the cluster itself.
 *
 * @param identity only of someone who has signed on
 */
public record Actor(
    String name,
    String team,
    Set<Role> roles,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Identity identity) {
  /** The nodes, acting on their own. No token can have this name. */
  public static final Actor CLUSTER =
      new Actor("(cluster)", "(cluster)", Set.of(Role.ADMINISTRATOR));

  public Actor {
    Set<Role> ordered = EnumSet.noneOf(Role.class);
    ordered.addAll(roles);
    roles = Collections.unmodifiableSet(ordered);
  }

  public Actor(String name, String team, Set<Role> roles) {
    this(name, team, roles, null);
  }

  public boolean administrator() {
    return roles.contains(Role.ADMINISTRATOR);
  }

  public boolean has(Role role) {
    return roles.contains(role) || administrator();
  }

  /** Throws FORBIDDEN unless the actor has the role. */
  public void require(Role role) {
    if (!has(role)) {
      throw forbidden(
          "lacks the role " + role.key() + "; ask an administrator for a token with it");
    }
  }

  /** Throws FORBIDDEN unless the actor has the role in the team that owns {@code subject}. */
  public void require(Role role, String owner, Object subject) {
    require(role);
    if (!team.equals(owner) && !administrator()) {
      throw forbidden("is of team %s, and %s belongs to team %s".formatted(team, subject, owner));
    }
  }

  public FurrowException forbidden(String why) {
    return new FurrowException(ErrorCode.FORBIDDEN, "token " + name + " " + why);
  }
}
