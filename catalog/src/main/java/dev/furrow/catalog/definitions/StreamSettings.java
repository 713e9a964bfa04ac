package dev.furrow.catalog.definitions;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.furrow.catalog.shards.UsualFields;
import dev.furrow.core.Micros;
import dev.furrow.core.Times;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a table is streamed into. HTTP works with or without Kafka.
 *
 * @param completeFrom the event time from which the stream carries everything. In a definition,
 *     {@link Times#NEVER} leaves it to be the time of the first apply; a table's is always set.
 * @param optional the fields that rows may leave out, besides those that {@code kafka} lists
 * @param usual without a topic, the fields that the rows have been seen to have
 * @param sparse the fields that seemed usual at first, but that a few rows have always lacked
 * @param lanes who had each lane of the watermark, if producers have since been dropped or moved
 * @param restarts when the watermark came to ask for more than it had, oldest first
 */
public record StreamSettings(
    @Nullable KafkaSettings kafka,
    @Micros long completeFrom,
    Watermark watermark,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> optional,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable UsualFields usual,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> sparse,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> lanes,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> restarts) {
  /** For this long a node that lags may still go by the old rule. */
  private static final long OLD_RULE_LASTS = Times.SECOND;

  public StreamSettings {
    sparse = List.copyOf(requireNonNullElse(sparse, List.of()));
    lanes = List.copyOf(requireNonNullElse(lanes, List.of()));
    restarts = List.copyOf(requireNonNullElse(restarts, List.of()));
  }

  public StreamSettings(@Nullable KafkaSettings kafka, long completeFrom, Watermark watermark) {
    this(kafka, completeFrom, watermark, null, null, List.of(), List.of(), List.of());
  }

  public StreamSettings withCompleteFrom(long time) {
    return new StreamSettings(kafka, time, watermark, optional, usual, sparse, lanes, restarts);
  }

  public StreamSettings withOptional(@Nullable List<String> fields) {
    return new StreamSettings(
        kafka, completeFrom, watermark, fields, usual, sparse, lanes, restarts);
  }

  public StreamSettings withUsual(UsualFields fields) {
    return new StreamSettings(
        kafka, completeFrom, watermark, optional, fields, sparse, lanes, restarts);
  }

  public StreamSettings withSparse(String field) {
    List<String> all = Stream.concat(sparse.stream(), Stream.of(field)).toList();
    return new StreamSettings(
        kafka, completeFrom, watermark, optional, usual, all, lanes, restarts);
  }

  /** These settings with another topic or rule from {@code time} on. */
  public StreamSettings followedBy(@Nullable KafkaSettings topic, Watermark rule, long time) {
    boolean gainsTopic = kafka == null && topic != null;
    boolean asksForMore =
        switch (rule.kind()) {
          case CAUGHT_UP -> false;
          case EVENT_TIME -> watermark.kind() == Watermark.Kind.CAUGHT_UP && kafka != null;
          case PRODUCERS -> !Set.copyOf(watermark.producers()).containsAll(rule.producers());
        };
    if (asksForMore || (gainsTopic && !alwaysCurrent())) {
      List<Long> all = Stream.concat(restarts.stream(), Stream.of(time)).toList();
      return new StreamSettings(topic, completeFrom, rule, optional, usual, sparse, List.of(), all);
    }
    boolean ownLanes = rule.producers().isEmpty() || rule.producers().equals(producersByLane());
    return new StreamSettings(
        topic,
        completeFrom,
        rule,
        optional,
        usual,
        sparse,
        ownLanes ? List.of() : producersByLane(),
        restarts);
  }

  /** Without a topic, a producer keeps its lane whatever else leaves the list or moves in it. */
  public List<String> producersByLane() {
    return lanes.isEmpty() ? watermark.producers() : lanes;
  }

  /**
   * A lane keeps its greatest watermark, even one that an earlier rule allowed. None of those is
   * later than this, so only a later one shows anything at {@code asOf}.
   */
  public long voidThrough(long asOf) {
    for (int i = restarts.size() - 1; i >= 0; i--) {
      if (restarts.get(i) <= asOf) {
        return restarts.get(i) + OLD_RULE_LASTS;
      }
    }
    return Times.BEGINNING;
  }

  public boolean isOptional(String field) {
    return (optional != null && optional.contains(field))
        || sparse.contains(field)
        || (kafka != null && kafka.optional().contains(field));
  }

  /** Whether the stream can't lag, because its writers' requests are all that it consists of. */
  public boolean alwaysCurrent() {
    return kafka == null && watermark.kind() == Watermark.Kind.CAUGHT_UP;
  }
}
