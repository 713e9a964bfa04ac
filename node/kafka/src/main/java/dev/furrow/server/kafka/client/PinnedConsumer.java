package dev.furrow.server.kafka.client;

import dev.furrow.core.FurrowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Uuid;

/**
 * A consumer that gives the records of one topic, and never those of a later one of that name.
 *
 * <p>Kafka's consumer fetches by the topic id in its metadata, and brokers refuse an id that is
 * gone. It then learns the new id, and reads on at the old offsets without a word. Its interface
 * shows no ids, so this looks at its metadata after each update, which is before any fetch uses it.
 */
public final class PinnedConsumer extends KafkaConsumer<ByteBuffer, ByteBuffer> {
  private final PollRoom room;
  private final Metadata metadata;
  private final FetchAhead ahead;

  /** A sampler does not, since it needs a whole batch in one poll, and no more than that. */
  private boolean sharesRoom;

  private final Fetches fetches = new Fetches(System::nanoTime);
  private final Unpacker unpacker = new Unpacker();
  private final TransactionOffsets transactions = new TransactionOffsets();
  private volatile boolean isRecreated;

  PinnedConsumer(Map<String, Object> settings, Topic topic) {
    this(settings, topic, new PollRoom());
  }

  private PinnedConsumer(Map<String, Object> settings, Topic topic, PollRoom room) {
    super(settings, room, room);
    this.room = room;
    fetches.install(this);
    ahead = new FetchAhead(this, BoundedBatches.install(this, unpacker, transactions), fetches);
    BoundedChannels.install(this, "delegate", "client", "client", "selector");
    metadata = (Metadata) Innards.get(this, "delegate", "metadata");
    metadata.addClusterUpdateListener(
        _ -> {
          for (Uuid id : metadata.topicIds().values()) {
            if (!id.equals(topic.id())) {
              isRecreated = true;
            }
          }
        });
  }

  PinnedConsumer sharingRoom() {
    sharesRoom = true;
    return this;
  }

  public Fetches fetches() {
    return fetches;
  }

  /** Whether a consumer's last poll has shown that transactions took all these offsets. */
  public static boolean sawTransactions(
      Consumer<?, ?> consumer, int partition, long from, long to) {
    return consumer instanceof PinnedConsumer pinned
        && pinned.transactions.cover(partition, from, to);
  }

  /**
   * That of the transaction's batch which a consumer has just passed, if it ends at this offset.
   */
  public static long printBefore(Consumer<?, ?> consumer, int partition, long offset) {
    return consumer instanceof PinnedConsumer pinned
        ? pinned.transactions.printBefore(partition, offset)
        : Position.NO_PRINT;
  }

  public static FurrowException recreated() {
    return FurrowException.unavailable("the topic was recreated");
  }

  @Override
  public ConsumerRecords<ByteBuffer, ByteBuffer> poll(Duration wait) {
    room.clear(sharesRoom ? ReaderRoom.pollBytes() : ReaderRoom.LARGEST_POLL);
    fetches.limitEachTo(ReaderRoom.fetchBytes(metadata.fetch().nodes().size()));
    transactions.forgetOld();
    try {
      ConsumerRecords<ByteBuffer, ByteBuffer> records = super.poll(wait);
      if (sharesRoom) {
        ahead.askIfBehind();
      }
      return records;
    } finally {
      // To the consumer, a shorter topic of the same name looks like a truncated one.
      requireSameTopic();
    }
  }

  @Override
  public void close(CloseOptions options) {
    unpacker.close();
    super.close(options);
  }

  private void requireSameTopic() {
    if (isRecreated) {
      throw recreated();
    }
  }
}
