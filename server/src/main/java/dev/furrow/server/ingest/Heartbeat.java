package dev.furrow.server.ingest;

import dev.furrow.catalog.definitions.StreamSettings;
import dev.furrow.catalog.definitions.Watermark;
import dev.furrow.core.rows.Mark;
import dev.furrow.core.rows.RowChecks;
import dev.furrow.core.rows.RowReader;
import dev.furrow.core.rows.TableSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A writer's promise that it has sent every event up to {@code time}.
 *
 * @param slot the producer's place in the table's list; 0 where the table names none
 */
public record Heartbeat(int slot, long time) {
  /** How many writers' promises a table waits for. */
  public static int slots(Watermark rule) {
    return Math.max(1, rule.producers().size());
  }

  /** Empty where the table names none. */
  public static String producer(Watermark rule, int slot) {
    return rule.producers().isEmpty() ? "" : rule.producers().get(slot);
  }

  /** What a table without a topic stores of it. A dropped producer's lane follows every other. */
  List<Mark> marks(StreamSettings stream) {
    List<String> listed = stream.watermark().producers();
    if (listed.isEmpty()) {
      return List.of(Mark.watermark(0, 1, time));
    }
    List<String> lanes = stream.producersByLane();
    Set<String> others = new HashSet<>(listed);
    others.remove(listed.get(slot));
    return IntStream.range(0, lanes.size())
        .filter(lane -> !others.contains(lanes.get(lane)))
        .mapToObj(lane -> Mark.watermark(lane, lanes.size(), time))
        .toList();
  }

  /** Reads the time as the table reads event times. Nothing is promised beyond {@code now}. */
  public static Heartbeat read(
      TableSchema schema, Watermark rule, JsonNode time, @Nullable String producer, long now) {
    int slot = 0;
    if (rule.kind() == Watermark.Kind.PRODUCERS) {
      slot = producer == null ? -1 : rule.producers().indexOf(producer);
      if (slot < 0) {
        throw RowChecks.inField("producer", "must be one of " + rule.producers());
      }
    }
    long micros = RowReader.time(schema, "time", time);
    RowChecks.requireNotFuture(schema, micros, now);
    return new Heartbeat(slot, Math.min(micros, now));
  }
}
