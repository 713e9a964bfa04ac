package dev.furrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.Json;
import dev.furrow.core.Repeated;
import dev.furrow.core.Times;
import dev.furrow.files.ResultFile;
import dev.furrow.files.TableWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import tools.jackson.databind.node.ObjectNode;

/** The demo's synthetic borrowers: their files, and their live events in Kafka. */
final class DemoData implements AutoCloseable {
  /** The story's borrower, whom the random stream leaves alone. */
  static final int APPLICANT = 42;

  static final int EVENTS_PER_SECOND = 200;

  private static final int BORROWERS = 1000;
  private static final int HISTORY_EVENTS = 60_000;
  private static final Duration HISTORY = Duration.ofDays(40);
  private static final List<String> TYPES =
      List.of("purchase", "purchase", "purchase", "payment", "fee");
  private static final Field BORROWER = new Field("borrower_id", FieldType.LONG);
  private static final Field TIME = new Field("event_time", FieldType.TIMESTAMP);

  /** The history ends here, and the stream carries everything from here on. */
  final Instant streamStart = Instant.now().truncatedTo(ChronoUnit.SECONDS).minusSeconds(1);

  final Instant historyStart = streamStart.minus(HISTORY).truncatedTo(ChronoUnit.DAYS);

  /** The bureau's scores are imported up to here, and loaded from here on. */
  final Instant lastBureauLoad = streamStart.minus(Duration.ofDays(2));

  private final DemoStage stage;
  private final RandomGenerator random = new Random(1);
  private final long[] creditworthiness = random.longs(BORROWERS, 550, 800).toArray();
  private final KafkaProducer<byte[], byte[]> producer;
  private final ScheduledExecutorService stream = Executors.newSingleThreadScheduledExecutor();
  private long liveEvents;

  DemoData(DemoStage stage) {
    this.stage = stage;
    producer = stage.broker().producer(Map.of());
  }

  /** Copies one of the demo's YAML files to its folder. */
  Path yaml(String name) {
    return write(
        name,
        TextFiles.resource("demo/" + name)
            .replace("$BROKER", stage.broker().address())
            .replace("$STREAM_START", streamStart.toString()));
  }

  Path write(String name, String text) {
    try {
      return Files.writeString(stage.dir().resolve(name), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path history() {
    Path path = stage.dir().resolve("history.parquet");
    List<Field> columns =
        List.of(
            new Field("event_id", FieldType.LONG),
            BORROWER,
            TIME,
            new Field("type", FieldType.STRING),
            new Field("amount", FieldType.decimal(2)));
    try (ResultFile file = ResultFile.create(path, columns)) {
      TableWriter rows = file.rows();
      for (long id = 1; id <= HISTORY_EVENTS; id++) {
        rows.add(id);
        rows.add(random.nextLong(BORROWERS));
        rows.add(Times.of(streamStart) - random.nextLong(1, Times.of(HISTORY)));
        rows.add(randomType());
        rows.add(randomCents());
      }
      file.finish();
    }
    return path;
  }

  /** Each borrower's score at each of these ages, in days. */
  Path bureauScores(String name, int... ages) {
    Path path = stage.dir().resolve(name);
    try (ResultFile file =
        ResultFile.create(path, List.of(BORROWER, TIME, new Field("score", FieldType.LONG)))) {
      for (int borrower = 0; borrower < BORROWERS; borrower++) {
        for (int age : ages) {
          file.rows().add((long) borrower);
          file.rows().add(Times.of(streamStart) - age * Times.DAY);
          file.rows().add(creditworthiness[borrower] + random.nextLong(-15, 16));
        }
      }
      file.finish();
    }
    return path;
  }

  /** Who defaulted, among applicants of a week ago. The less creditworthy did so more often. */
  Path holdout() {
    Path path = stage.dir().resolve("holdout.csv");
    try (ResultFile file =
        ResultFile.create(path, List.of(BORROWER, TIME, new Field("label", FieldType.LONG)))) {
      for (int borrower = 0; borrower < BORROWERS; borrower++) {
        double risk = 1 / (1 + Math.exp((creditworthiness[borrower] - 570) / 50.0));
        file.rows().add((long) borrower);
        file.rows().add(Times.of(streamStart) - 7 * Times.DAY);
        file.rows().add(random.nextDouble() < risk ? 1L : 0L);
      }
      file.finish();
    }
    return path;
  }

  void startStream() {
    Duration pause = Duration.ofSeconds(1).dividedBy(EVENTS_PER_SECOND);
    var _ = Repeated.on(stream, "demo-stream", pause, this::sendRandomEvent);
  }

  void sendApplicantEvent(String id, Instant time, String type, BigDecimal amount) {
    send(id, APPLICANT, time, type, amount);
  }

  private void sendRandomEvent() {
    int borrower = random.nextInt(BORROWERS);
    if (borrower != APPLICANT) {
      BigDecimal amount = BigDecimal.valueOf(randomCents(), 2);
      send("live-" + ++liveEvents, borrower, Instant.now(), randomType(), amount);
    }
  }

  private void send(String id, int borrower, Instant time, String type, BigDecimal amount) {
    ObjectNode event =
        Subcommand.object(
            "event_id", id,
            "borrower_id", borrower,
            "event_time", time,
            "type", type,
            "amount", amount);
    byte[] key = Integer.toString(borrower).getBytes(UTF_8);
    var _ = producer.send(new ProducerRecord<>(DemoStage.TOPIC, key, Json.bytes(event)));
  }

  private String randomType() {
    return TYPES.get(random.nextInt(TYPES.size()));
  }

  private long randomCents() {
    return random.nextLong(200, 12_000);
  }

  @Override
  public void close() {
    stream.close();
    producer.close(Duration.ZERO);
  }
}
