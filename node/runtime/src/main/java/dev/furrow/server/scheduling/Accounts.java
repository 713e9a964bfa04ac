package dev.furrow.server.scheduling;

import dev.furrow.catalog.access.Actor;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's accounts. Each is opened when it is first used, so ask only for names that exist. */
public final class Accounts {
  private final MeterRegistry meters;
  private final Map<String, Account> teams = new ConcurrentHashMap<>();
  private final Map<String, Account> models = new ConcurrentHashMap<>();

  public Accounts(MeterRegistry meters) {
    this.meters = meters;
    teams.put(Actor.CLUSTER.team(), Ticket.CLUSTER.team());
  }

  public Account ofTeam(String name) {
    Account known = teams.get(name);
    return known != null ? known : teams.computeIfAbsent(name, this::openForTeam);
  }

  public Account ofModel(String name) {
    Account known = models.get(name);
    return known != null
        ? known
        : models.computeIfAbsent(name, _ -> new Account("model", name, meters));
  }

  /** Without the cluster's own. */
  public List<Account> teams() {
    return teams.values().stream().filter(team -> !team.equals(Ticket.CLUSTER.team())).toList();
  }

  public List<Account> models() {
    return List.copyOf(models.values());
  }

  private Account openForTeam(String name) {
    Account account = new Account("team", name, meters);
    Gauge.builder("furrow.team.memory", account, Account::heldBytes)
        .baseUnit("bytes")
        .tag("team", name)
        .register(meters);
    return account;
  }
}
