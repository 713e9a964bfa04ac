package dev.furrow.server.kafka.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.core.Level;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.features.Status;
import dev.furrow.features.Values;
import dev.furrow.server.kafka.reader.ModelDatabase.Dialect;
import dev.furrow.server.kafka.reader.ModelDatabase.Payment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Whenever a mirror's watermark is past a borrower's last change, its values equal the database's,
 * and are marked only while records are lost or rejected. At any other time, an unmarked value is
 * one that the database had. To run other seeds, set {@code FURROW_SEEDS=FIRST-LAST}.
 */
class DatabaseModelTest {
  private static final int BORROWERS = 4;
  private static final int IDS = 8;
  private static final int HOURS = 4;

  enum Shape {
    SOURCE,
    VIEW
  }

  private enum Mishap {
    GROWS,
    CRASHES,
    TRUNCATES,
    SNAPSHOTS,
    REREADS,
    LOADS,
    RESTARTS,
    MERGES,
    SPLITS,
    ERASES,
    SPOILS,
    COMPACTS,
    EXPIRES;

    boolean loses() {
      return this == COMPACTS || this == EXPIRES;
    }
  }

  @ParameterizedTest
  @EnumSource
  void eachValueIsTheDatabases(Shape shape, @TempDir Path folder) {
    List<String> failures = new ArrayList<>();
    String shortest = "";
    int checkedWhileBehind = 0;
    for (int seed : seeds().toArray()) {
      Story story = new Story(folder.resolve("" + seed), seed, shape);
      try (story) {
        story.play();
        checkedWhileBehind += story.checkedWhileBehind;
      } catch (AssertionError e) {
        failures.add(
            "seed %d, %s: %s"
                .formatted(
                    seed, story.mishaps, e.getMessage().strip().lines().findFirst().orElse("")));
        String told = failures.getLast() + "\n" + String.join("\n", story.diary);
        shortest = shortest.isEmpty() || told.length() < shortest.length() ? told : shortest;
      }
    }
    assertThat(failures)
        .withFailMessage(
            "%d failed. The shortest is %s%n%s",
            failures.size(), shortest, String.join("\n", failures))
        .isEmpty();
    assertThat(checkedWhileBehind).isPositive();
  }

  private static IntStream seeds() {
    String[] ends =
        Objects.requireNonNullElse(System.getenv("FURROW_SEEDS"), "1-60").split("-", -1);
    return IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[1]));
  }

  private static final class Story implements AutoCloseable {
    private record Question(long borrower, long eventTime, long asOf) {}

    private record Answer(List<Long> values, boolean isMarked) {}

    final List<String> diary = new ArrayList<>();
    final Set<Mishap> mishaps = EnumSet.noneOf(Mishap.class);
    int checkedWhileBehind;

    private final Random random;
    private final Shape shape;
    private final ModelTopic topic = new ModelTopic();
    private final OneShardNode node;
    private final ModelDatabase database;
    private final Map<Question, Answer> answers = new LinkedHashMap<>();
    private final long[] changedAt = new long[BORROWERS];
    private final Set<Long> erased = new HashSet<>();
    private final Set<Long> spoilt = new HashSet<>();
    private final Set<List<Payment>> commits = new HashSet<>(Set.of(List.of()));
    private List<Payment> export = List.of();
    private boolean hasLostRecords;
    private boolean isMended;
    private boolean hasSplit;
    private long erasedAt;
    private long amount = 100;

    Story(Path folder, int seed, Shape shape) {
      this.shape = shape;
      random = new Random(new SplittableRandom(seed).nextLong());
      for (Mishap mishap : Mishap.values()) {
        if (random.nextInt(mishap.loses() ? 6 : 2) == 0) {
          mishaps.add(mishap);
        }
      }
      node = new OneShardNode(folder, topic, new Random(random.nextLong()), Level.NEWEST);
      Dialect dialect = List.of(Dialect.values()).get(random.nextInt(Dialect.values().length));
      database =
          new ModelDatabase(
              topic, dialect, random.nextBoolean(), shape == Shape.VIEW, node::now, diary);
      node.follow(database::lastSnapshot, database::lastHeartbeat);
    }

    void play() {
      IntStream.range(0, random.nextInt(6)).forEach(_ -> change());
      if (random.nextInt(3) == 0) {
        beginWithoutTopic();
      }
      define();
      snapshot(false);
      for (int steps = random.nextInt(3, 50); steps > 0; steps--) {
        change();
        if (random.nextInt(4) == 0) {
          mishaps.stream().filter(_ -> random.nextInt(3) == 0).forEach(this::suffer);
        }
        readSome();
      }
      database.resume();
      catchUp();
      isMended = true;
      define();
      assertThat(node.replay().remaining()).as("rejects after a replay").isZero();
      spoilt.clear();
      catchUp();
      if (hasLostRecords) {
        snapshot(false);
        catchUp();
        hasLostRecords = false;
        catchUp();
      }
      node.compact();
      answers.forEach(
          (question, answer) -> {
            if (!erased.contains(question.borrower()) && node.has(question.borrower())) {
              assertThat(ask(question)).as("%s again", question).isEqualTo(answer);
            }
          });
    }

    /** The first snapshot must replace whatever the table had. */
    private void beginWithoutTopic() {
      node.define(definition("watermark: caught_up, complete_from: 2000-01-01T00:00:00Z"));
      export = List.copyOf(database.rows.values());
      load();
      change();
      node.post(new Payment(1, 1L, node.now(), 7).json("amount"));
      answers.put(
          new Question(1, node.now(), node.now()), ask(new Question(1, node.now(), node.now())));
    }

    private void define() {
      node.define(
          definition(
              """
              %s kafka: {brokers: "localhost:9092", topic: changes, format: debezium, table: public.payments,
                skip_without_key: true, renamed: {%s}, connector: %s}"""
                  .formatted(
                      shape == Shape.VIEW ? "id: id," : "",
                      isMended ? "sum: amount" : "",
                      Connectors.JSON)));
      node.reportPartitions();
    }

    private String definition(String feed) {
      return shape == Shape.VIEW
          ? "views: [{name: v, version: 1, team: t, entity: borrower_id, time: at, features: {amount: long}, feed: stream, %s}]"
              .formatted(feed)
          : """
            sources: [{name: s, team: t, entity: borrower_id, id: id, time: at, fields: {amount: long}, %s}]
            views: [{name: v, version: 1, team: t, source: s,
              features: {amount: {agg: sum, of: amount, window: 30d}, n: {agg: count, window: 30d}}}]"""
              .formatted(feed);
    }

    private void change() {
      node.pass(random.nextBoolean() ? random.nextInt(1, 900) : 3 * Times.SECOND);
      long id = random.nextInt(IDS);
      Payment before = database.rows.get(id);
      Payment after = null;
      if (before == null || random.nextInt(4) > 0) {
        long otherId = random.nextInt(IDS);
        after =
            new Payment(
                before != null && random.nextInt(5) == 0 && !database.rows.containsKey(otherId)
                    ? otherId
                    : id,
                before != null && random.nextBoolean() ? before.borrower() : anyBorrower(),
                before != null && random.nextBoolean() ? before.time() : anyTime(),
                amount++);
      }
      boolean isSpoilt = mishaps.contains(Mishap.SPOILS) && random.nextInt(8) == 0;
      if (isSpoilt && after != null && after.borrower() instanceof Long borrower) {
        spoilt.add(borrower);
      }
      Stream.of(before, after).filter(Objects::nonNull).forEach(this::touch);
      database.misnameAmount(isSpoilt);
      database.change(before, after);
      database.misnameAmount(false);
      commits.add(List.copyOf(database.rows.values()));
    }

    private void touch(Payment row) {
      if (row.borrower() instanceof Long borrower) {
        changedAt[borrower.intValue()] = node.now();
      }
    }

    private @Nullable Long anyBorrower() {
      return random.nextInt(8) == 0 ? null : (Long) random.nextLong(BORROWERS);
    }

    /** Few, so that a borrower's rows often share one. Only a recent one outlives an erasure. */
    private long anyTime() {
      return random.nextInt(4) == 0
          ? node.now()
          : OneShardNode.START - random.nextInt(1, HOURS) * Times.HOUR;
    }

    private void suffer(Mishap mishap) {
      diary.add(mishap.name());
      node.pass(Times.MILLISECOND);
      switch (mishap) {
        case GROWS -> {
          topic.grow();
          node.restartReader();
        }
        case CRASHES -> {
          database.crash();
          for (int repeats = random.nextInt(12); repeats > 0; repeats--) {
            database.sendOne();
            readSome();
          }
          database.resume();
          if (random.nextBoolean()) {
            database.saveOffset();
          }
        }
        case TRUNCATES -> {
          database.rows.values().forEach(this::touch);
          database.truncate();
        }
        case SNAPSHOTS -> {
          database.crash();
          IntStream.range(0, random.nextInt(6)).forEach(_ -> change());
          if (random.nextInt(4) == 0) {
            database.rows.values().forEach(this::touch);
            database.truncate();
          }
          snapshot(random.nextBoolean());
        }
        case REREADS -> database.rows.values().forEach(database::reread);
        case LOADS -> {
          load();
          export = List.copyOf(database.rows.values());
        }
        case RESTARTS -> node.restart();
        case SPLITS -> {
          if (!hasSplit) {
            hasSplit = true;
            node.split();
          }
        }
        case MERGES -> node.compact();
        case ERASES -> {
          if (erased.isEmpty()) {
            erased.add(0L);
            node.erase(0);
            erasedAt = node.now();
          }
        }
        case COMPACTS -> topic.compact();
        case EXPIRES -> topic.expire(random);
        case SPOILS -> {}
      }
      hasLostRecords |= node.lacksUnreadRecords() || node.lacksLastReadRecord();
    }

    /** An export that the database has since moved on from. */
    private void load() {
      String lines =
          export.stream()
              .filter(row -> row.borrower() != null)
              .map(row -> row.json("amount"))
              .collect(Collectors.joining("\n"));
      node.pass(1);
      LoadState.Kind kind = random.nextBoolean() ? LoadState.Kind.LOAD : LoadState.Kind.IMPORT;
      node.publish(
          kind, new TimeRange(OneShardNode.START - HOURS * Times.HOUR, node.now()), List.of(lines));
    }

    private void snapshot(boolean startsLogAnew) {
      node.pass(3 * Times.SECOND);
      database.snapshot(startsLogAnew, this::readSome);
    }

    private void readSome() {
      switch (random.nextInt(8)) {
        case 0 -> node.restartReader();
        case 1, 2 -> node.sweep();
        case 3, 4, 5 -> node.read(random.nextInt(1, 4));
        default -> database.work();
      }
      long watermark = node.watermark();
      for (int borrower = 0; borrower < BORROWERS; borrower++) {
        if (watermark > changedAt[borrower]) {
          check(borrower, /* mayAwaitSnapshot= */ true);
          checkedWhileBehind++;
        } else {
          checkIsOfSomeCommit(borrower);
        }
      }
    }

    private void checkIsOfSomeCommit(long borrower) {
      if (!node.has(borrower) || !node.isWhole() || hasLostRecords || erased.contains(borrower)) {
        return;
      }
      Answer answer = ask(new Question(borrower, node.now(), node.now()));
      assertThat(
              answer.isMarked()
                  || commits.stream()
                      .anyMatch(
                          rows -> truthOf(rows, borrower, node.now()).equals(answer.values())))
          .withFailMessage("borrower %d has %s, which the database never had", borrower, answer)
          .isTrue();
    }

    private List<Long> truthOf(Collection<Payment> all, long borrower, long eventTime) {
      List<Payment> rows =
          all.stream()
              .filter(row -> Objects.equals(row.borrower(), borrower) && row.time() <= eventTime)
              .filter(row -> !erased.contains(borrower) || row.time() > erasedAt)
              .sorted(Comparator.comparingLong(Payment::time).thenComparingLong(Payment::id))
              .toList();
      return shape == Shape.SOURCE
          ? List.of(rows.stream().mapToLong(Payment::amount).sum(), (long) rows.size())
          : List.of(rows.isEmpty() ? 0 : rows.getLast().amount());
    }

    private void catchUp() {
      node.pass(10 * Times.SECOND);
      long start = node.now();
      for (int rounds = 0; node.watermark() < start; rounds++) {
        assertThat(rounds).as("the watermark moves on").isLessThan(1_000);
        database.work();
        node.restartReader();
        node.read(200); // To the end, since a reader that restarts forgets what it has held.
        node.sweep();
      }
      node.sweep();
      diary.add("caught up");
      for (int borrower = 0; borrower < BORROWERS; borrower++) {
        check(borrower, /* mayAwaitSnapshot= */ false);
      }
    }

    private void check(long borrower, boolean mayAwaitSnapshot) {
      if (!node.has(borrower)) {
        return;
      }
      long eventTime = random.nextBoolean() ? node.now() : anyTime();
      Question question = new Question(borrower, eventTime, node.now());
      Answer answer = ask(question);
      answers.put(question, answer);
      List<Long> truth = truthOf(database.rows.values(), borrower, eventTime);
      boolean lacksRows = hasLostRecords || spoilt.contains(borrower);
      // Such marks say nothing against the value, so it must be right all the same.
      boolean mayBeMarked =
          erased.contains(borrower)
              || (mayAwaitSnapshot && (!node.isWhole() || node.isAmidReset()));
      boolean isRight = answer.isMarked() && lacksRows;
      isRight |= answer.values().equals(truth) && (!answer.isMarked() || mayBeMarked);
      assertThat(isRight)
          .withFailMessage(
              "borrower %d has %s for %s; gaps: %s", borrower, answer, truth, node.openGaps())
          .isTrue();
    }

    private Answer ask(Question question) {
      List<String> features =
          shape == Shape.SOURCE ? List.of("v@v1:amount", "v@v1:n") : List.of("v@v1:amount");
      Values values =
          node.values(features, question.borrower(), question.eventTime(), question.asOf());
      return new Answer(
          IntStream.range(0, features.size())
              .mapToObj(i -> values.boxed(i) instanceof Number number ? number.longValue() : 0L)
              .toList(),
          values.isDegraded(0) || values.status(0) == Status.NOT_AVAILABLE);
    }

    @Override
    public void close() {
      node.close();
    }
  }
}
