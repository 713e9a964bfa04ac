package dev.furrow.client;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.EntityKey;
import dev.furrow.core.Outliers;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RouterTest {
  private static final int NODES = 24;
  private static final int CALLS = 240_000;

  private final Router router = new Router(List.of(url(0)));

  RouterTest() {
    update(Set.of());
  }

  private void update(Set<Integer> slow) {
    router.update(
        new Topology(
            NODES,
            IntStream.range(0, NODES)
                .mapToObj(
                    node ->
                        new Topology.Member(name(node), url(node), null, true, slow.contains(node)))
                .toList(),
            IntStream.range(0, NODES)
                .mapToObj(shard -> List.of(name(shard), name(shard + 1), name(shard + 2)))
                .toList(),
            0));
  }

  @Test
  void evenTrafficStaysOnThePrimaries() {
    long elsewhere =
        LongStream.range(0, CALLS)
            .mapToObj(EntityKey::of)
            .filter(key -> !router.route(key).get(0).url.equals(url(key.shard(NODES))))
            .count();

    assertThat(elsewhere).isZero();
  }

  /**
   * Three nodes hold all twelve shards, of which the first leads so many and the second the rest.
   */
  private void updateThree(int ledByFirst, Set<Integer> slow) {
    router.update(
        new Topology(
            12,
            IntStream.range(0, 3)
                .mapToObj(n -> new Topology.Member(name(n), url(n), null, true, slow.contains(n)))
                .toList(),
            IntStream.range(0, 12)
                .map(shard -> shard < ledByFirst ? 0 : 1)
                .mapToObj(first -> List.of(name(first), name(1 - first), name(2)))
                .toList(),
            0));
  }

  /** Too few for one client to think them a burden. */
  private Map<URI, Long> lightTraffic() {
    return LongStream.range(0, 900)
        .mapToObj(id -> router.route(EntityKey.of(id)).get(0).url)
        .collect(groupingBy(url -> url, counting()));
  }

  private void eject(int node) {
    Outliers.Node standing = router.endpoint(url(node)).standing;
    // A day ahead, so that the ejection outlasts the test.
    long later = System.nanoTime() + TimeUnit.DAYS.toNanos(1);
    while (!standing.isEjected(later)) {
      standing.attempted(later, later, true);
    }
  }

  @Test
  void lightTrafficIsSharedEvenlyThoughOneNodeLeadsMostShards() {
    updateThree(10, Set.of());
    assertThat(lightTraffic().values()).hasSize(3).allMatch(calls -> calls < 350);

    updateThree(10, Set.of(2));
    assertThat(lightTraffic().values()).hasSize(2).allMatch(calls -> calls < 500);
  }

  @Test
  void anEjectionNeverLeavesOneCopyOfThreeWithAllCalls() {
    updateThree(6, Set.of());
    eject(1);
    assertThat(lightTraffic()).containsOnlyKeys(url(0), url(2));

    updateThree(6, Set.of(2));
    assertThat(lightTraffic()).containsOnlyKeys(url(0), url(1));

    updateThree(6, Set.of());
    eject(2);
    assertThat(lightTraffic()).hasSize(3);
  }

  @Test
  void aNodeThatHasOnlyJustFallenSilentIsWorthNoProbe() {
    Endpoint node = router.endpoint(url(1));
    long before = System.nanoTime();
    node.avoid();

    assertThat(node.isLongAvoided(before)).isFalse();
    assertThat(node.isLongAvoided(System.nanoTime() + 2 * Endpoint.FROZEN_AFTER.toNanos()))
        .isTrue();
  }

  @Test
  void aPopularEntityIsSharedByItsCopies() {
    Map<URI, Long> calls = callsByNode(call -> call % 14 == 0 ? -1 : call);

    // Its primary alone would take 2.6 times an equal share.
    assertThat(calls.values()).allMatch(count -> count < 1.7 * CALLS / NODES);
  }

  @Test
  void aNodeThatTheClusterCallsSlowIsAskedLastUntilItIsCleared() {
    int shard = EntityKey.of(7).shard(NODES);
    update(Set.of(shard));

    assertThat(callsByNode(call -> 7)).containsOnlyKeys(url(shard + 1), url(shard + 2));
    assertThat(router.route(EntityKey.of(7)).get(2).url).isEqualTo(url(shard));
    assertThat(IntStream.range(0, 100).mapToObj(call -> router.route(null)))
        .allMatch(route -> route.get(NODES - 1).url.equals(url(shard)));

    update(Set.of());
    assertThat(router.route(EntityKey.of(7)).get(0).url).isEqualTo(url(shard));
  }

  @Test
  void theShardsOfASlowPrimaryAreSharedOutAmongTheirOtherCopies() {
    List<Topology.Member> members =
        IntStream.range(0, 3)
            .mapToObj(node -> new Topology.Member(name(node), url(node), null, true, node == 0))
            .toList();
    router.update(
        new Topology(4, members, Collections.nCopies(4, List.of(name(0), name(1), name(2))), 0));

    assertThat(IntStream.range(0, 400).mapToObj(key -> router.route(EntityKey.of(key)).get(0).url))
        .filteredOn(url(1)::equals)
        .hasSizeBetween(150, 250);
  }

  @Test
  void onlyCopiesAreAskedFirst() {
    int shard = EntityKey.of(7).shard(NODES);

    assertThat(callsByNode(call -> 7)).containsOnlyKeys(url(shard), url(shard + 1), url(shard + 2));
  }

  @Test
  void callsWithoutAnEntityKeepToAFewNodesButMayFallBackOnAll() {
    assertThat(IntStream.range(0, 100).mapToObj(call -> router.route(null)))
        .allMatch(route -> route.size() == NODES)
        .extracting(route -> route.get(0).url)
        .satisfies(first -> assertThat(Set.copyOf(first)).hasSize(8));
  }

  private Map<URI, Long> callsByNode(LongUnaryOperator entityOfCall) {
    return LongStream.range(0, CALLS)
        .map(entityOfCall)
        .mapToObj(id -> router.route(EntityKey.of(id)).get(0).url)
        .collect(groupingBy(url -> url, counting()));
  }

  private static String name(int node) {
    return "n" + node % NODES;
  }

  private static URI url(int node) {
    return URI.create("https://" + name(node) + ":7400");
  }
}
