package dev.furrow.features;

import static dev.furrow.core.Times.DAY;
import static dev.furrow.core.Times.HOUR;
import static dev.furrow.core.Times.MINUTE;
import static java.util.stream.Collectors.joining;

import dev.furrow.archive.Archive;
import dev.furrow.archive.ObjectStore;
import dev.furrow.catalog.KeyFields;
import dev.furrow.catalog.tables.Gap;
import dev.furrow.core.EntityKey;
import dev.furrow.core.FeatureRef;
import dev.furrow.core.HashRange;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.rows.NulledKey;
import dev.furrow.core.rows.RejectMark;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.features.CrossedFeature.Form;
import dev.furrow.registry.Command;
import dev.furrow.store.KeySearch;
import dev.furrow.store.LocalNeed;
import dev.furrow.store.bytes.ArchiveCache;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** Shops' sales, to which each thing happens twice: in a {@link Shard}, and in SQL. */
final class CrossedSource implements AutoCloseable {
  /** What happens to a table. */
  enum Happening {
    VIEW,
    LATE_ROWS,
    CORRECTIONS,
    PATCH,
    RELOAD,
    REVERT,
    REJECT,
    GAP,
    ERASURE,
    RETRACTION_OF_ALL,
    RETENTION,
    ARCHIVING,
    SPLIT,
    RESTART;

    boolean needsAStream() {
      return this == LATE_ROWS || this == CORRECTIONS || this == REJECT || this == GAP;
    }
  }

  /** Rows lie on multiples of this, so that many are tied, and many on the edge of a window. */
  static final long MARK = 30 * MINUTE;

  private static final HashRange HALF = HashRange.ALL.split(2).getFirst();

  /** Two that are each other's partner, and one that only the source knows. */
  static final long[] SHOPS = keys(true).limit(3).toArray();

  private static final long NEIGHBOUR = keys(false).findFirst().orElseThrow();
  private static final long FIRST_BORROWER = 1_000;
  private static final long ORIGIN = Times.parse("2026-01-01T00:00:00Z");
  static final long FOUNDED = Shard.START - 96 * DAY;
  private static final int VIEWS = 4;

  private record Sale(
      long shop,
      long time,
      long id,
      boolean isDeleted,
      Long amount,
      Long days,
      Long loan,
      Long borrower) {}

  final Shard shard;
  final SqlHistory sql;
  final boolean isBatch;
  final List<CrossedFeature> features = new ArrayList<>();
  final Map<String, Long> publishedAt = new HashMap<>();
  final ArchiveCache cache;

  private final Random random;
  private final ZoneId zone;
  private final String definition;
  private final Archive archive;
  private final Deque<List<Form>> comingViews = new ArrayDeque<>();
  private final Deque<Long> revertible = new ArrayDeque<>();
  private final Set<Long> erased = new HashSet<>();
  private final int tableId;
  private long ids;
  private long fedTo;

  private static LongStream keys(boolean areInHalf) {
    return LongStream.range(1, 99)
        .filter(key -> HALF.contains(EntityKey.of(key).hash()) == areInHalf);
  }

  /** It starts with three months of rows, some days before a month ends. */
  CrossedSource(Path folder, Random random, String zone, boolean isBatch, List<Form> forms)
      throws SQLException {
    this.random = random;
    this.zone = ZoneId.of(zone);
    this.isBatch = isBatch;
    sql = new SqlHistory(zone, isBatch);
    archive = new Archive(ObjectStore.at(ArchiveUrl.of(folder)), "test", folder);
    cache = new ArchiveCache(ArchiveCache.Origin.of(archive), folder.resolve("cache"), 1 << 24);
    shard = new Shard(folder.resolve("store"), FOUNDED, 16 << 10);
    shard.useArchive(cache);
    String stream = "feed: stream, watermark: caught_up, complete_from: 2026-01-01T00:00:00Z";
    definition =
        """
        sources:
          - {name: draws, team: cards, entity: borrower, id: id, time: at, %1$s}
          - {name: sales, team: cards, entity: shop, id: id, time: at, time_zone: %2$s, %3$s, RETENTION
             origin: 2026-01-01T00:00:00Z, fields: {amount: long, days: long, loan: long, borrower: long}}
        views:
          - {name: shops, version: 1, team: cards, entity: shop, time: at, time_zone: %2$s, %1$s,
             features: {partner: long, seen: timestamp}}
          - {name: ages, version: 1, team: cards, uses: {seen: "shops@v1:seen"},
             features: {seconds: {expr: "event_time - seen"}}}
        """
            .formatted(stream, zone, isBatch ? "feed: batch, max_lag: 36h" : stream);
    shard.define(definition.replace("RETENTION", ""));
    tableId = shard.catalog().table("sales").id();
    shard.submit(new Command.ReportHttpRows(tableId));
    for (int view = 0; view < VIEWS; view++) {
      comingViews.add(
          forms.subList(view * forms.size() / VIEWS, (view + 1) * forms.size() / VIEWS));
    }
    if (!isBatch) {
      importHistory();
    }
    fedTo = FOUNDED;
    for (int step = 0; step < 6; step++) {
      pass(15 * DAY, 300);
      shard.flush();
      shard.compact();
      shard.awaitIdle();
    }
    revertible.clear();
    addView();
  }

  /** Nothing later touches these rows, so SQL has them as if they had come on time. */
  private void importHistory() {
    TimeRange range = new TimeRange(ORIGIN, FOUNDED);
    List<Sale> sales = fresh(400, FOUNDED - 100 * DAY, FOUNDED);
    sales.removeIf(sale -> sale.shop == SHOPS[2]);
    shard.load("sales", LoadState.Kind.IMPORT, range, Duration.ofHours(2), json(sales));
    record(sales, sale -> sale.time + 2 * HOUR, /* areOfBatch= */ false);
    shard.load("shops@v1", LoadState.Kind.IMPORT, range, Duration.ZERO, partners(ORIGIN));
    recordPartners(ORIGIN, ORIGIN);
  }

  private static String partners(long time) {
    String row = "{\"shop\":%d,\"partner\":%d,\"at\":\"%3$s\",\"seen\":\"%3$s\"}\n";
    return row.formatted(SHOPS[0], SHOPS[1], Times.format(time))
        + row.formatted(SHOPS[1], SHOPS[0], Times.format(time));
  }

  private void recordPartners(long time, long acceptedAt) {
    sql.insert("shops", SHOPS[0], time, acceptedAt, SHOPS[1]);
    sql.insert("shops", SHOPS[1], time, acceptedAt, SHOPS[0]);
  }

  long horizon() {
    return shard.catalog().horizon(tableId);
  }

  /** The manual leaves open what a time is a day before one that the clocks skip or repeat. */
  long unambiguous(long time) {
    int hour = Instant.EPOCH.plus(time, ChronoUnit.MICROS).atZone(zone).getHour();
    return hour >= 1 && hour <= 4 ? unambiguous(time + HOUR) : time;
  }

  /** Lets time pass, and feeds its rows. */
  void pass(long time, int rows) {
    long now = shard.advanceTo(unambiguous(shard.now() + time));
    long to = isBatch ? unambiguous((now - 9 * HOUR) / HOUR * HOUR) : now;
    if (to > fedTo) {
      List<Sale> sales = fresh(rows, fedTo, to);
      if (isBatch) {
        load(new TimeRange(fedTo == FOUNDED ? ORIGIN : fedTo, to), sales);
      } else {
        stream(sales);
      }
      fedTo = to;
    }
    recordPartners(now, shard.stream("shops@v1", partners(now)));
  }

  void let(Happening happening) {
    switch (happening) {
      case VIEW -> addView();
      case LATE_ROWS -> stream(fresh(12, shard.now() - 45 * DAY, shard.now()));
      case CORRECTIONS -> stream(corrections());
      case PATCH -> batch(LoadState.Kind.PATCH, TimeRange.ALL, corrections());
      case RELOAD -> reload();
      case REVERT -> revert();
      case REJECT -> reject();
      case GAP -> openGap();
      case ERASURE -> erase();
      case RETRACTION_OF_ALL -> retractAll();
      case RETENTION -> expire();
      case ARCHIVING -> archive();
      case SPLIT -> shard.split(HALF);
      case RESTART -> shard.saveAndRestart();
    }
  }

  /** Accepts the open gap, and brings back what is archived. */
  void settle() {
    for (Gap gap : shard.catalog().gaps()) {
      if (gap.latest().acceptance() == null) {
        shard.submit(new Command.AcceptGap(gap.id(), "gone for good"));
        sql.execute(
            "UPDATE lost SET accepted = %d WHERE gap = %d AND accepted > 0"
                .formatted(shard.now(), gap.id()));
      }
    }
    shard.store.archived().fetch(_ -> LocalNeed.EVERYTHING, () -> {});
  }

  /** Each reads a field that no earlier one has, and many choose the same rows as those. */
  private void addView() {
    int number = VIEWS - comingViews.size();
    List<String> fields = List.of("amount", "days", "borrower").subList(0, Math.min(3, number + 1));
    List<String> filters = List.of("amount > 100", "days < 60").subList(0, Math.min(2, number + 1));
    String view = "view" + number;
    List<CrossedFeature> added = new ArrayList<>();
    for (Form form : comingViews.remove()) {
      boolean hasField =
          switch (form.agg()) {
            case TIME_SINCE_LAST -> false;
            case COUNT -> random.nextBoolean();
            default -> true;
          };
      added.add(
          new CrossedFeature(
              view,
              features.size() + added.size(),
              form,
              hasField ? (random.nextBoolean() ? fields.getLast() : oneOf(fields)) : null,
              random.nextInt(3) == 0 ? oneOf(filters) : null,
              random.nextInt(4) == 0 ? oneOf(List.of("90m", "7d", "1mo")) : "",
              random.nextInt(8) == 0));
    }
    shard.define(
        "views: [{name: %s, version: 1, team: cards, source: sales, features: {%s}}]"
            .formatted(view, added.stream().map(CrossedFeature::yaml).collect(joining(", "))));
    publishedAt.put(view, shard.now());
    features.addAll(added);
    added.forEach(sql::add);
  }

  private List<Sale> corrections() {
    List<Sale> all = visible("shop <> " + SHOPS[2], shard.now() - 45 * DAY, fedTo);
    Set<Sale> some = new HashSet<>(List.of(all.getLast()));
    random.ints(6, 0, all.size()).forEach(i -> some.add(all.get(i)));
    return all.stream()
        .filter(some::contains)
        .map(old -> random.nextInt(3) == 0 ? retraction(old) : sale(old.shop, old.time, old.id))
        .toList();
  }

  private void reload() {
    long to = (fedTo - random.nextLong(30 * DAY)) / HOUR * HOUR;
    TimeRange range = new TimeRange(to - random.nextLong(2, 50) * HOUR, to);
    List<Sale> sales = fresh(5, range.from(), to);
    sales.addAll(visible("id % 5 > 0", range.from(), to));
    // A row of a load could not be retracted by the stream.
    sales.removeIf(sale -> sale.shop == SHOPS[2]);
    load(range, sales);
  }

  private void revert() {
    if (revertible.isEmpty()) {
      reload();
    }
    long published = revertible.removeLast();
    LoadState load =
        shard.catalog().loadStates(tableId).stream()
            .filter(one -> one.publishedAt() == published)
            .findFirst()
            .orElseThrow();
    shard.submit(new Command.RevertLoad(load.id(), null));
    sql.execute(
        "UPDATE loads SET reverted = %d WHERE published = %d".formatted(shard.now(), published));
    if (isBatch) {
      fedTo = shard.catalog().history(tableId).loadedThrough(shard.now());
    }
  }

  /** One of some weeks ago, and one of the last hours. */
  private void reject() {
    for (int i = 0; i < 2; i++) {
      long time = (shard.now() - (i == 0 ? random.nextLong(12, 30) * DAY : 3 * HOUR)) / MARK * MARK;
      EntityKey shop = EntityKey.of(SHOPS[i]);
      long at =
          shard.mark(
              new RejectMark(
                      tableId, shop, ++ids, time, time, false, null, shard.now(), Times.NEVER, null)
                  .toRow());
      sql.insert("rejects", SHOPS[i], time, at);
    }
  }

  /** Past its range it refuses nothing, and marks for as long as a row may be dated ahead. */
  private void openGap() {
    long from = (shard.now() - random.nextLong(1, 4) * DAY) / HOUR * HOUR;
    TimeRange range = new TimeRange(from, from + 3 * HOUR);
    shard.submit(
        new Command.OpenGap(tableId, "lost" + from, Gap.Cause.RETENTION, range, shard.now(), ""));
    Gap gap = shard.catalog().gaps().getLast();
    long end = range.to() + gap.latest().ahead();
    for (long hour = from; hour < end; hour += HOUR) {
      long accepted = hour < range.to() ? Times.NEVER : 0;
      sql.insert("lost", gap.id(), hour, Math.min(hour + HOUR, end), shard.now(), accepted);
    }
  }

  /** Of the last borrower of the month before, where windows of different ends meet. */
  private void erase() {
    long month = (Long) sql.select("SELECT month_start(%d, 0)".formatted(fedTo)).getFirst()[0];
    long borrower =
        visible(
                "shop = %d AND borrower NOT IN (SELECT borrower FROM erased)".formatted(SHOPS[0]),
                0,
                month)
            .reversed()
            .stream()
            .filter(sale -> sale.borrower != null)
            .findFirst()
            .orElseThrow()
            .borrower;
    erased.add(borrower);
    shard.erase("borrower", borrower);
    var search =
        new KeySearch(tableId, KeyFields.of(shard.catalog(), tableId), shard.now(), shard.now(), 0);
    RowBatch.Builder notes = RowBatch.builder(NulledKey.SCHEMA);
    shard
        .store
        .search(search, HashRange.ALL)
        .finds()
        .forEach(find -> notes.add(find.note().toRow(find.entity())));
    long notedAt =
        shard.write(ShardWrite.streamed(NulledKey.SCHEMA.id(), notes.build(), List.of()));
    sql.insert("erased", borrower, notedAt);
    purge();
  }

  private void retractAll() {
    List<Sale> all =
        visible("shop = " + SHOPS[2], 0, Times.NEVER).stream()
            .map(CrossedSource::retraction)
            .toList();
    if (isBatch) {
      batch(
          LoadState.Kind.PATCH,
          TimeRange.ALL,
          all.stream().filter(sale -> sale.time >= horizon()).toList());
    } else {
      stream(all.stream().filter(sale -> sale.time >= horizon()).toList());
    }
  }

  /** The horizon passes where the longest windows began when they were last read. */
  private void expire() {
    shard.advanceTo(unambiguous(shard.now() + 4 * DAY));
    shard.define(definition.replace("RETENTION", "retention: 64d,"));
    shard.submit(new Command.MoveHorizons());
    purge();
  }

  private void purge() {
    shard.beginPurge(horizon() == Times.BEGINNING ? Map.of() : Map.of(tableId, horizon()));
    shard.purge(_ -> null, shard::summarise);
  }

  /** As if no window reached back, so that they all read the archive. */
  private void archive() {
    shard.flush();
    shard.awaitIdle();
    LocalNeeds needs = LocalNeeds.only(shard.catalog(), List.of(FeatureRef.parse("shops@v1:seen")));
    shard
        .store
        .archived()
        .shed(
            table -> table == tableId ? needs.of(table, shard.now()) : LocalNeed.EVERYTHING,
            files -> {
              files.forEach((file, path) -> archive.upload(file.sha256(), path));
              return true;
            });
  }

  private void stream(List<Sale> sales) {
    long acceptedAt = shard.stream("sales", json(sales));
    record(sales, _ -> acceptedAt, /* areOfBatch= */ false);
  }

  private void load(TimeRange range, List<Sale> sales) {
    batch(
        LoadState.Kind.LOAD,
        range,
        sales.stream().filter(sale -> range.contains(sale.time)).toList());
  }

  private void batch(LoadState.Kind kind, TimeRange range, List<Sale> sales) {
    long published = shard.load("sales", kind, range, null, json(sales));
    boolean owns = kind == LoadState.Kind.LOAD;
    sql.insert(
        "loads", published, Times.NEVER, owns ? range.from() : null, owns ? range.to() : null);
    record(sales, _ -> published, /* areOfBatch= */ true);
    revertible.add(published);
  }

  private void record(List<Sale> sales, ToLongFunction<Sale> acceptedAt, boolean areOfBatch) {
    sql.insertAll(
        "versions",
        sales.stream()
            .map(
                s ->
                    new Object[] {
                      s.shop,
                      s.time,
                      s.id,
                      s.isDeleted,
                      s.amount,
                      s.days,
                      s.loan,
                      s.borrower,
                      acceptedAt.applyAsLong(s),
                      areOfBatch
                    })
            .toList());
  }

  private List<Sale> visible(String condition, long from, long to) {
    String query = "FROM visible(%d) WHERE %s AND t >= %d AND t < %d ORDER BY t, id";
    return sql.select(query.formatted(shard.now(), condition, from, to)).stream()
        .map(
            row ->
                new Sale(
                    (Long) row[0],
                    (Long) row[1],
                    (Long) row[2],
                    false,
                    (Long) row[4],
                    (Long) row[5],
                    (Long) row[6],
                    unlessErased((Long) row[7])))
        .toList();
  }

  /** The last shop has rows only from before the first view. */
  private List<Sale> fresh(int count, long from, long to) {
    List<Sale> sales = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int draw = random.nextInt(features.isEmpty() ? 12 : 9);
      long shop = draw < 5 ? SHOPS[0] : draw < 8 ? SHOPS[1] : draw > 8 ? SHOPS[2] : NEIGHBOUR;
      long time = Math.max(from, random.nextLong(from, to) / MARK * MARK);
      sales.add(sale(shop == NEIGHBOUR && shard.hasSplit() ? SHOPS[0] : shop, time, ++ids));
    }
    return sales;
  }

  private Sale sale(long shop, long time, long id) {
    Long borrower = unlessErased(FIRST_BORROWER + random.nextInt(400));
    return new Sale(shop, time, id, false, orNull(300), orNull(120), orNull(6), borrower);
  }

  private Long unlessErased(Long borrower) {
    return erased.contains(borrower) ? null : borrower;
  }

  private Long orNull(long bound) {
    return random.nextInt(12) == 0 ? null : random.nextLong(bound);
  }

  private static Sale retraction(Sale old) {
    return new Sale(old.shop, old.time, old.id, true, null, null, null, null);
  }

  private static String json(List<Sale> sales) {
    return sales.stream()
        .map(
            s ->
                "{\"shop\":%d,\"id\":%d,\"at\":\"%s\",%s}\n"
                    .formatted(
                        s.shop,
                        s.id,
                        Times.format(s.time),
                        s.isDeleted
                            ? "\"_deleted\":true"
                            : "\"amount\":%d,\"days\":%d,\"loan\":%d,\"borrower\":%d"
                                .formatted(s.amount, s.days, s.loan, s.borrower)))
        .collect(joining());
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  @Override
  public void close() throws SQLException {
    try (sql) {
      shard.close();
    }
  }
}
