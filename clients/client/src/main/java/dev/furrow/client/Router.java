package dev.furrow.client;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Outliers;
import dev.furrow.core.ShardMap;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Orders the nodes to ask. Any node can answer any call, so an outdated order only costs a hop. */
final class Router {
  /** A primary with this much more than an equal share of the calls passes the excess on. */
  private static final double FAIR_SHARE_SLACK = 1.15;

  /** Fewer calls between two updates are no burden, however they fall. */
  private static final int LIGHT_TRAFFIC = 1_000;

  /**
   * A call without an entity may have its node talk to every other. Going round all of a large
   * cluster would connect each pair of nodes, so a client keeps to a few, unless it was given more.
   */
  private static final int FEW_NODES = 8;

  /**
   * A shard's sound copies, usually the primary first, and then the other nodes to try.
   *
   * @param holders how many copies it has, sound or not
   */
  private record Route(List<Endpoint> nodes, int copies, int holders, Primary primary) {}

  /**
   * A node that is asked first, numbered from 0, and the calls that it got since the last update.
   */
  private record Primary(int number, AtomicInteger calls) {}

  /** The routes by shard id. */
  private record Routes(ShardMap map, Route[] byShard) {
    Route of(EntityKey entity) {
      return byShard[map.shardOf(entity)];
    }
  }

  private final Map<URI, Endpoint> endpoints = new ConcurrentHashMap<>();
  private final Outliers outliers = new Outliers();
  private final List<Endpoint> seeds;
  private final boolean requireTls;
  private final long shuffleSeed = ThreadLocalRandom.current().nextLong();
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicInteger calls = new AtomicInteger();
  private volatile double fairShare = 1;
  private volatile @Nullable Routes routes;
  private volatile List<Endpoint> everyNode;

  /** The nodes that the cluster last called slow or dead. They are asked last. */
  private volatile Set<Endpoint> unwell = Set.of();

  Router(List<URI> urls) {
    this.seeds = urls.stream().map(this::endpoint).toList();
    this.everyNode = seeds;
    this.requireTls = seeds.stream().allMatch(Endpoint::secure);
  }

  Endpoint endpoint(URI url) {
    return endpoints.computeIfAbsent(
        ClientConfig.parseUrl(url.toString()), known -> new Endpoint(known, outliers.newNode()));
  }

  /** The entity's copies, usually the primary first; without an entity, a few nodes in turn. */
  List<Endpoint> route(@Nullable EntityKey entity) {
    Routes known = routes;
    if (entity != null && known != null) {
      Route route = known.of(entity);
      return pastEjected(spread(route), route.copies(), route.holders());
    }
    List<Endpoint> nodes = everyNode;
    int usual = Math.min(nodes.size(), Math.max(FEW_NODES, seeds.size()));
    int first = Math.floorMod(turn.getAndIncrement(), usual);
    List<Endpoint> rotated = new ArrayList<>(nodes.subList(first, nodes.size()));
    rotated.addAll(nodes.subList(0, first));
    List<Endpoint> last =
        rotated.stream().filter(node -> node.lapsedLately() || unwell.contains(node)).toList();
    rotated.removeAll(last);
    rotated.addAll(last);
    return rotated;
  }

  /** Whether this client has lately done badly with a node that the cluster still called well. */
  boolean suspectsANode() {
    long now = System.nanoTime();
    return everyNode.stream()
        .anyMatch(
            node ->
                (node.standing.isEjected(now) || node.isLongAvoided(now))
                    && !unwell.contains(node));
  }

  /** A small number that entities share if they have the same primary. */
  int primaryNumber(EntityKey entity) {
    Routes known = routes;
    return known != null ? known.of(entity).primary().number() : 0;
  }

  /** One popular entity can outweigh a node's whole share of a large cluster's traffic. */
  private List<Endpoint> spread(Route route) {
    double allowed = Math.max(LIGHT_TRAFFIC, calls.incrementAndGet() * fairShare);
    if (route.copies() < 2 || route.primary().calls().get() < allowed) {
      route.primary().calls().incrementAndGet();
      return route.nodes();
    }
    List<Endpoint> nodes = new ArrayList<>(route.nodes());
    Collections.swap(nodes, 0, ThreadLocalRandom.current().nextInt(1, route.copies()));
    return nodes;
  }

  /**
   * Every client ejects the same nodes, so at least half of the copies must be left to take the
   * load. A node without a copy would only forward the call, so an ejected copy still precedes it.
   */
  private static List<Endpoint> pastEjected(List<Endpoint> nodes, int copies, int holders) {
    long now = System.nanoTime();
    if (copies < 2 || !nodes.get(0).standing.isEjected(now)) {
      return nodes;
    }
    List<Endpoint> order = new ArrayList<>();
    List<Endpoint> ejected = new ArrayList<>();
    for (Endpoint copy : nodes.subList(0, copies)) {
      (copy.standing.isEjected(now) ? ejected : order).add(copy);
    }
    if (2 * order.size() < holders) {
      return nodes;
    }
    Collections.shuffle(order, ThreadLocalRandom.current());
    order.addAll(ejected);
    order.addAll(nodes.subList(copies, nodes.size()));
    return order;
  }

  void update(Topology topology) {
    Map<String, Endpoint> byName = new HashMap<>();
    Set<Endpoint> all = new LinkedHashSet<>(seeds);
    Set<Endpoint> ailing = new HashSet<>();
    List<Topology.Member> members = new ArrayList<>(topology.nodes());
    if (members.size() > FEW_NODES) {
      Collections.shuffle(members, new Random(shuffleSeed));
    }
    for (Topology.Member member : members) {
      Endpoint node = endpoint(member.url());
      if (node.secure() || !requireTls) {
        byName.put(member.name(), node);
        all.add(node);
        if (member.slow() || !member.live()) {
          ailing.add(node);
        }
        if (!member.live()) {
          node.avoid();
        }
      }
    }
    everyNode = List.copyOf(all);
    unwell = ailing;
    Map<Endpoint, Primary> primaries = new HashMap<>();
    ShardMap map = topology.shardMap();
    Route[] byShard = new Route[map.idLimit()];
    Iterator<Integer> ids = map.inHashOrder().iterator();
    List<List<Endpoint>> holders =
        topology.placement().stream()
            .map(copies -> copies.stream().map(byName::get).filter(Objects::nonNull).toList())
            .toList();
    List<List<Endpoint>> soundCopies = evenedOut(holders, ailing);
    for (int shard = 0; shard < holders.size(); shard++) {
      List<Endpoint> sound = soundCopies.get(shard);
      Set<Endpoint> order = new LinkedHashSet<>(sound);
      order.addAll(holders.get(shard));
      // The given URLs come last, in case they are all that this network can reach.
      order.addAll(seeds);
      byShard[ids.next()] =
          new Route(
              List.copyOf(order),
              sound.size(),
              holders.get(shard).size(),
              primaries.computeIfAbsent(
                  order.iterator().next(),
                  node -> new Primary(primaries.size(), new AtomicInteger())));
    }
    fairShare = FAIR_SHARE_SLACK / Math.max(1, primaries.size());
    calls.set(0);
    routes = topology.placement().isEmpty() ? null : new Routes(map, byShard);
  }

  /**
   * Each shard's sound copies, with the one to ask first. That is the primary, unless it is unwell
   * or leads more than its share, as after a hand-over. Many clients with light traffic would
   * otherwise swamp it together.
   */
  private static List<List<Endpoint>> evenedOut(
      List<List<Endpoint>> holders, Set<Endpoint> ailing) {
    List<List<Endpoint>> all = new ArrayList<>();
    Map<Endpoint, Integer> firstFor = new HashMap<>();
    for (List<Endpoint> copies : holders) {
      List<Endpoint> sound = new ArrayList<>(copies);
      sound.removeAll(ailing);
      sound.forEach(node -> firstFor.put(node, 0));
      all.add(sound);
    }
    double share = (double) all.size() / firstFor.size();
    List<List<Endpoint>> displaced = new ArrayList<>();
    for (int shard = 0; shard < all.size(); shard++) {
      List<Endpoint> sound = all.get(shard);
      if (sound.isEmpty()) {
        continue;
      }
      Endpoint primary = holders.get(shard).get(0);
      if (!ailing.contains(primary) && firstFor.getOrDefault(primary, 0) < share) {
        firstFor.merge(primary, 1, Integer::sum);
      } else {
        displaced.add(sound);
      }
    }
    for (List<Endpoint> sound : displaced) {
      Endpoint idlest = Collections.min(sound, Comparator.comparing(firstFor::get));
      Collections.swap(sound, 0, sound.indexOf(idlest));
      firstFor.merge(idlest, 1, Integer::sum);
    }
    return all;
  }
}
