package dev.furrow.server.kafka.client;

import java.time.Duration;
import java.util.AbstractSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Lets a consumer fetch from each broker once a round. By itself it fetches again as soon as it has
 * records, which brings the next round next to nothing. This takes the place of its set of brokers
 * with a fetch under way, none of which it asks.
 */
public final class Fetches extends AbstractSet<Integer> {
  /** A broker without records holds a fetch for longer. */
  private static final long LIVELY_NANOS = Duration.ofMillis(400).toNanos();

  /** How long a broker may hold a fetch. A partition that steps back meanwhile has to wait. */
  private static final int HOLD_MILLIS = 500;

  private static final int SILENT_HOLD_MILLIS = 1_500;

  private final LongSupplier nanos;
  private final Map<Integer, Long> sentAt = new HashMap<>();
  private final Set<Integer> lively = new HashSet<>();

  // Of the fetches that were sent in this round.
  private final Set<Integer> asked = new HashSet<>();
  private final Set<Integer> answered = new HashSet<>();
  private boolean isLimited;
  private IntConsumer hold = _ -> {};
  private IntConsumer resize = _ -> {};
  private int mostBytes;

  public Fetches(LongSupplier nanos) {
    this.nanos = nanos;
  }

  void install(KafkaConsumer<?, ?> consumer) {
    Object fetcher = Innards.get(consumer, "delegate", "fetcher");
    Innards.set(fetcher, "nodesWithPendingFetchRequests", this);
    Object settings = Innards.get(fetcher, "fetchConfig");
    hold = millis -> Innards.set(settings, "maxWaitMs", millis);
    resize = bytes -> Innards.set(settings, "maxBytes", bytes);
  }

  /** A broker sends its first batch whatever the size. */
  void limitEachTo(int bytes) {
    if (bytes != mostBytes) {
      mostBytes = bytes;
      resize.accept(bytes);
    }
  }

  public void expectSilence(boolean expects) {
    hold.accept(expects ? SILENT_HOLD_MILLIS : HOLD_MILLIS);
  }

  /** A reader that is behind, or waits for a first record, should fetch without limit. */
  public void beginRound(boolean limited) {
    isLimited = limited;
    asked.clear();
    answered.clear();
  }

  /** For the rest of a round that has found the reader behind. */
  void liftLimit() {
    isLimited = false;
  }

  /** Whether a broker that had records last time has yet to answer a fetch of this round. */
  public boolean awaitsLively() {
    return sentAt.keySet().stream()
        .anyMatch(
            broker -> lively.contains(broker) && !answered.contains(broker) && isRecent(broker));
  }

  public boolean awaitsAny() {
    return !answered.containsAll(asked) || awaitsLively();
  }

  private boolean isRecent(int broker) {
    return sentAt.get(broker) instanceof Long time && nanos.getAsLong() - time < LIVELY_NANOS;
  }

  @Override
  public boolean contains(Object broker) {
    return sentAt.containsKey(broker) || (isLimited && asked.contains(broker));
  }

  @Override
  public boolean add(Integer broker) {
    asked.add(broker);
    return sentAt.put(broker, nanos.getAsLong()) == null;
  }

  @Override
  public boolean remove(Object any) {
    if (!(any instanceof Integer broker)) {
      return false;
    }
    if (isRecent(broker)) {
      lively.add(broker);
    } else {
      lively.remove(broker);
    }
    if (asked.contains(broker)) {
      answered.add(broker);
    }
    return sentAt.remove(broker) != null;
  }

  @Override
  public Iterator<Integer> iterator() {
    return sentAt.keySet().iterator();
  }

  @Override
  public int size() {
    return sentAt.size();
  }
}
