package dev.furrow.server.kafka.client;

import dev.furrow.core.FurrowException;
import dev.furrow.server.kafka.client.TopicView.Partition;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Who leads a node's partitions of one topic, by the word of every broker that has a copy. A leader
 * that is cut off from its peers is replaced without being told. It answers as ever, with nothing
 * new, so a client that asks only that one stays with it, and takes its end for the topic's.
 *
 * <p>Only the reader's thread may use this. All times are {@code nanoTime}s.
 */
public final class Brokers implements AutoCloseable {
  public static final String SILENT = "the brokers do not answer";

  private static final long REVIEW_NANOS = Duration.ofMillis(100).toNanos();

  /** By default, the controller replaces a broker after 9 s of silence. */
  private static final long LEADERS_WORD_NANOS = Duration.ofSeconds(6).toNanos();

  /** Another broker can't tell how much of those 9 s has passed. */
  private static final long OTHERS_WORD_NANOS = Duration.ofSeconds(3).toNanos();

  /** A broker that reaches its controller again has yet to hear what it missed. */
  private static final long CATCH_UP_NANOS = Duration.ofSeconds(4).toNanos();

  private final SharedBroker.Pool pool;
  private final Clients clients;
  private final String topic;
  private final List<InetSocketAddress> named;
  private final Map<InetSocketAddress, BrokerContact> contacts = new HashMap<>();
  private final Map<InetSocketAddress, TopicView> views = new HashMap<>();
  private final Map<Integer, Partition> newest = new HashMap<>();
  private final Map<Integer, InetSocketAddress> followed = new HashMap<>();
  private List<Integer> own = List.of();
  private int count;
  private int followedCount;
  private long reviewedAt;
  private volatile long proofWantedAt = System.nanoTime();

  public Brokers(SharedBroker.Pool pool, Clients clients, String topic) {
    this.pool = pool;
    this.clients = clients;
    this.topic = topic;
    named = clients.namedBrokers();
  }

  /** Waits for a broker's answer, and has new clients start from those that know the leaders. */
  public void follow(List<Integer> partitions) {
    own = partitions;
    for (review(); views.isEmpty(); review()) {
      throwIfAllFailed();
      LockSupport.parkNanos(REVIEW_NANOS / 10);
    }
    followedCount = count;
    followed.clear();
    // Those of other nodes' partitions too, which may yet be added.
    lastView().ifPresent(view -> view.partitions().forEach(this::noteFollowed));
    newest.forEach(this::noteFollowed);
    List<InetSocketAddress> current =
        views.entrySet().stream()
            .filter(at -> isCurrent(at.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    clients.startFrom(current.isEmpty() ? List.copyOf(views.keySet()) : current);
  }

  private void noteFollowed(int partition, Partition known) {
    followed.compute(partition, (_, _) -> known.leader());
  }

  /**
   * Watches more partitions for the same clients. If their leaders are new, they {@link
   * #haveMoved}.
   */
  public void extendTo(List<Integer> partitions) {
    own = partitions;
    reviewedAt -= REVIEW_NANOS;
  }

  private boolean isCurrent(TopicView view) {
    return view.partitions().size() == count
        && newest.entrySet().stream()
            .allMatch(known -> known.getValue().isLedAs(view.partitions().get(known.getKey())));
  }

  private void throwIfAllFailed() {
    List<RuntimeException> failures =
        contacts.values().stream().map(BrokerContact::failure).filter(Objects::nonNull).toList();
    if (failures.size() == contacts.size()) {
      throw failures.stream()
          .filter(failure -> !SILENT.equals(failure.getMessage()))
          .findFirst()
          .orElseGet(() -> FurrowException.unavailable(SILENT));
    }
  }

  /** Call this every round. Whether the clients made since {@link #follow} may be left behind. */
  public boolean haveMoved(long now) {
    if (now - reviewedAt < REVIEW_NANOS) {
      return false;
    }
    review();
    return count > followedCount
        || newest.entrySet().stream()
            .anyMatch(
                known ->
                    known.getValue().leader() instanceof InetSocketAddress leader
                        && !leader.equals(followed.get(known.getKey())));
  }

  /** Null while the partition has no known leader. */
  public @Nullable EndProbes leaderOf(int partition) {
    return newest.get(partition) instanceof Partition known
            && contacts.get(known.leader()) instanceof BrokerContact contact
        ? contact.probes()
        : null;
  }

  /** The one that was asked for last. */
  public Optional<TopicView> lastView() {
    return views.values().stream()
        .min(Comparator.comparingLong(view -> reviewedAt - view.askedAt()));
  }

  /** Whether a leader of this epoch has been replaced. */
  public boolean isDeposed(int partition, Position end) {
    return end.hasEpoch()
        && newest.get(partition) instanceof Partition known
        && end.epoch() < known.epoch();
  }

  /** Whether the newest leader that is known can't have been replaced more than a moment ago. */
  public boolean vouchFor(int partition, long now) {
    proofWantedAt = now;
    Partition known = newest.get(partition);
    if (known == null) {
      return false;
    }
    // Whoever took over would know of it.
    boolean allAgree =
        known.inSync().stream()
            .allMatch(
                broker ->
                    views.get(broker) instanceof TopicView view
                        && now - view.askedAt() < OTHERS_WORD_NANOS
                        && known.isLedAs(view.partitions().get(partition)));
    for (Map.Entry<InetSocketAddress, BrokerContact> contact : contacts.entrySet()) {
      long lasts = contact.getKey().equals(known.leader()) ? LEADERS_WORD_NANOS : OTHERS_WORD_NANOS;
      if (contact.getValue().proof() instanceof BrokerContact.Proof proof
          && now - proof.view().askedAt() < lasts
          && known.isLedAs(proof.view().partitions().get(partition))
          && (allAgree || proof.view().askedAt() - proof.steadySince() >= CATCH_UP_NANOS)) {
        return true;
      }
    }
    return false;
  }

  /** Whether brokers answer, but none hears from the controller. */
  public boolean lackController() {
    return !views.isEmpty()
        && views.keySet().stream()
            .map(contacts::get)
            .allMatch(contact -> contact == null || contact.lacksController());
  }

  public boolean haveAnsweredSince(long time) {
    return views.values().stream().anyMatch(view -> view.askedAt() - time > 0);
  }

  /** Whether some broker, and each of the partitions' leaders, has answered lately. */
  public boolean areInReach() {
    return !views.isEmpty() && silentLeader() == null;
  }

  public @Nullable InetSocketAddress silentLeader() {
    for (Partition known : newest.values()) {
      if (known.leader() instanceof InetSocketAddress leader
          && !views.containsKey(leader)
          && contacts.get(leader) instanceof BrokerContact contact
          && contact.failure() != null) {
        return leader;
      }
    }
    return null;
  }

  private void review() {
    reviewedAt = System.nanoTime();
    views.clear();
    contacts.forEach(
        (address, contact) -> {
          if (contact.view() instanceof TopicView view
              && reviewedAt - view.askedAt() < LEADERS_WORD_NANOS) {
            views.put(address, view);
          }
        });
    mergeViews();
    keepInContact();
  }

  /** Old views are forgotten, since epochs start again in a topic that was recreated. */
  private void mergeViews() {
    List<TopicView> latestFirst =
        views.values().stream()
            .sorted(Comparator.comparingLong(view -> reviewedAt - view.askedAt()))
            .filter(view -> !view.partitions().isEmpty())
            .toList();
    newest.clear();
    count = 0;
    for (TopicView view : latestFirst) {
      if (view.id().equals(latestFirst.getFirst().id())) {
        count = Math.max(count, view.partitions().size());
        for (int partition : own) {
          if (view.partitions().get(partition) instanceof Partition told) {
            newest.merge(partition, told, (a, b) -> b.epoch() > a.epoch() ? b : a);
          }
        }
      }
    }
  }

  /** The brokers that the definition names are asked only while no copy's broker answers. */
  private void keepInContact() {
    Set<InetSocketAddress> wanted = new HashSet<>();
    newest.values().forEach(known -> wanted.addAll(known.replicas()));
    if (wanted.stream().noneMatch(views::containsKey)) {
      wanted.addAll(named);
      wanted.addAll(contacts.keySet());
    }
    for (InetSocketAddress address : Set.copyOf(contacts.keySet())) {
      if (!wanted.contains(address)) {
        Objects.requireNonNull(contacts.remove(address)).close();
      }
    }
    for (InetSocketAddress address : wanted) {
      contacts.computeIfAbsent(
          address, _ -> pool.contact(clients, address, topic, this::wantsProof));
    }
  }

  /** A busy topic's growth is proof enough, and spares the controller. */
  private boolean wantsProof() {
    return System.nanoTime() - proofWantedAt < Duration.ofMinutes(1).toNanos();
  }

  @Override
  public void close() {
    contacts.values().forEach(BrokerContact::close);
  }
}
