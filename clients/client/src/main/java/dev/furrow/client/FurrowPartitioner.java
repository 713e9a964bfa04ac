package dev.furrow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.EntityKey;
import dev.furrow.core.FurrowException;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.common.Cluster;
import org.jspecify.annotations.Nullable;

/**
 * The {@code partitioner.class} of producers whose topic has {@code partitioner: furrow}. A
 * record's key must be its entity, as text, UTF-8 bytes or a whole number.
 */
public final class FurrowPartitioner implements Partitioner {
  /** For a producer with other keys, which names each record's partition itself. */
  public static int partitionOf(EntityKey entity, int partitions) {
    return EntityKey.shardOf(entity.hash(), partitions);
  }

  @Override
  public int partition(
      String topic,
      @Nullable Object key,
      byte @Nullable [] keyBytes,
      @Nullable Object value,
      byte @Nullable [] valueBytes,
      Cluster cluster) {
    return partitionOf(entityOf(key), cluster.partitionsForTopic(topic).size());
  }

  private static EntityKey entityOf(@Nullable Object key) {
    if (key instanceof byte[] bytes) {
      return EntityKey.of(new String(bytes, UTF_8));
    } else if (key instanceof CharSequence
        || key instanceof Long
        || key instanceof Integer
        || key instanceof UUID) {
      return EntityKey.of(key.toString());
    }
    throw FurrowException.badInput(
        "the record's key is not an entity; name its partition, from FurrowPartitioner.partitionOf");
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
