package dev.furrow.features;

import static java.util.stream.Collectors.joining;

import dev.furrow.catalog.definitions.Aggregate.Agg;
import dev.furrow.catalog.definitions.WindowLength.Kind;
import dev.furrow.core.Times;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All that has happened to one source, in DuckDB, and what the manual says that features then give.
 * It shares no code with the evaluator, not even a calendar. Times are microseconds.
 */
final class SqlHistory implements AutoCloseable {
  /**
   * One feature at two times.
   *
   * @param first the start of its window
   * @param refusedUntil when the last gap in its window was accepted
   * @param mayLackKey its window has a version, seen or not, of a row whose key was erased by then
   * @param mayBeGone or was erased later
   */
  record Truth(
      Double value,
      long first,
      long refusedUntil,
      boolean isMarked,
      boolean mayLackKey,
      boolean mayBeGone) {}

  private static final String TABLES =
      """
      CREATE TABLE versions (shop BIGINT, t BIGINT, id BIGINT, deleted BOOLEAN, amount BIGINT,
        days BIGINT, loan BIGINT, borrower BIGINT, accepted BIGINT, is_batch BOOLEAN);
      CREATE TABLE loads (published BIGINT, reverted BIGINT, lo BIGINT, hi BIGINT);
      CREATE TABLE rejects (shop BIGINT, t BIGINT, accepted BIGINT);
      CREATE TABLE lost (gap BIGINT, lo BIGINT, hi BIGINT, opened BIGINT, accepted BIGINT);
      CREATE TABLE erased (borrower BIGINT, noted BIGINT);
      CREATE TABLE shops (shop BIGINT, t BIGINT, accepted BIGINT, partner BIGINT);
      CREATE TABLE features (f BIGINT, agg TEXT, kind TEXT, length BIGINT, hop BIGINT, choice TEXT,
        field TEXT, filter TEXT, ago TEXT, is_linked BOOLEAN);

      CREATE MACRO whole_days(span) AS span > 0 AND span % 86400000000 = 0;
      CREATE MACRO shown(t) AS timezone('$zone', make_timestamptz(t));
      CREATE MACRO instant(shown) AS epoch_us(timezone('$zone', shown::TIMESTAMP));
      CREATE MACRO midnight(t) AS instant(date_trunc('day', shown(t)));
      CREATE MACRO month_start(t, back) AS
        instant(date_trunc('month', shown(t)) - to_months(back::INTEGER));
      CREATE MACRO minus(t, span) AS CASE WHEN whole_days(span)
        THEN instant(shown(t) - to_microseconds(span)) ELSE t - span END;
      CREATE MACRO earlier(t, ago) AS CASE ago WHEN '' THEN t WHEN '90m' THEN t - 5400000000
        WHEN '7d' THEN instant(shown(t) - INTERVAL 7 DAY)
        WHEN '1mo' THEN instant(shown(t) - INTERVAL 1 MONTH) END;
      CREATE MACRO standing(a) AS TABLE FROM loads WHERE published <= a AND reverted > a;
      CREATE MACRO visible(a) AS TABLE FROM (
        FROM versions v
        WHERE accepted <= a
          AND (NOT is_batch OR accepted IN (SELECT published FROM standing(a)))
          AND NOT EXISTS (FROM standing(a) l
            WHERE t >= lo AND t < hi AND (NOT is_batch OR l.published > v.accepted))
        QUALIFY row_number() OVER (PARTITION BY shop, t, id ORDER BY is_batch DESC, accepted DESC) = 1)
      WHERE NOT deleted;
      """;

  private static final String TRUTHS =
      """
      WITH asked AS (
        SELECT *, earlier($time, ago) AS read_at,
          CASE WHEN $batch THEN (SELECT max(hi) FROM standing($asOf)) ELSE $never END AS loaded_to,
          CASE WHEN is_linked THEN (SELECT max(partner) FROM shops WHERE shop = $shop) ELSE $shop END AS shop
        FROM features),
      ends AS (
        SELECT *, least(read_at + 1, loaded_to) AS due, CASE kind $ends END AS hi FROM asked),
      windows AS MATERIALIZED (
        SELECT *, CASE kind $starts END AS lo,
          least(read_at, loaded_to, CASE WHEN kind = 'SLIDING' THEN hi + 1 END) AS present
        FROM ends),
      seen AS MATERIALIZED (
        SELECT v.* REPLACE (CASE WHEN noted IS NULL THEN v.borrower END AS borrower),
          noted IS NOT NULL AS lost_key
        FROM visible($asOf) v LEFT JOIN erased e ON e.borrower = v.borrower AND noted <= $asOf),
      within AS (
        SELECT f, choice, t, id, loan,
          CASE field WHEN 'amount' THEN amount WHEN 'days' THEN days WHEN 'borrower' THEN borrower ELSE 1 END AS v,
          CASE filter WHEN 'amount > 100' THEN amount > 100 WHEN 'days < 60' THEN days < 60 ELSE true END AS passes
        FROM windows w JOIN seen s ON s.shop = w.shop AND t BETWEEN lo AND hi),
      chosen AS (
        FROM within WHERE choice = 'ALL' AND passes
        UNION ALL (FROM within WHERE choice = 'NEWEST' AND passes
          QUALIFY row_number() OVER (PARTITION BY f ORDER BY t DESC, id DESC) <= $newest)
        UNION ALL (FROM within WHERE choice = 'LATEST_PER' AND loan IS NOT NULL
          QUALIFY row_number() OVER (PARTITION BY f, loan ORDER BY t DESC, id DESC) = 1)),
      folded AS (
        SELECT f, list(v ORDER BY t, id) AS vs, max(t) AS newest,
          CASE WHEN min(t) < max(t) THEN regr_slope(v, (t - $time) / 86400e6) END AS slope
        FROM chosen WHERE passes AND v IS NOT NULL GROUP BY f),
      unloaded AS (
        FROM lost g WHERE opened <= $asOf
          AND NOT EXISTS (FROM standing($asOf) l WHERE l.lo <= g.lo AND g.hi <= l.hi)),
      unhidden AS (
        FROM rejects r WHERE accepted <= $asOf
          AND NOT EXISTS (FROM standing($asOf) l WHERE l.lo <= t AND t < l.hi)),
      keyless AS (SELECT shop, t, noted FROM versions JOIN erased USING (borrower))
      SELECT (CASE agg $values END)::DOUBLE, lo,
        (SELECT coalesce(max(accepted), 0) FROM unloaded g WHERE g.lo <= w.hi AND g.hi > w.lo),
        EXISTS (FROM unloaded g WHERE g.lo <= w.hi AND g.hi > w.lo)
          OR EXISTS (FROM unhidden r WHERE r.shop = w.shop AND t BETWEEN lo AND hi)
          OR (field = 'borrower' AND EXISTS (FROM seen s WHERE lost_key AND s.shop = w.shop AND t BETWEEN lo AND hi)),
        field = 'borrower' AND EXISTS (FROM keyless k WHERE noted <= $asOf AND k.shop = w.shop AND t BETWEEN lo AND hi),
        field = 'borrower' AND EXISTS (FROM keyless k WHERE noted > $asOf AND k.shop = w.shop AND t BETWEEN lo AND hi)
      FROM windows w LEFT JOIN folded USING (f) ORDER BY f
      """;

  private final Connection connection;
  private final boolean isBatch;

  SqlHistory(String zone, boolean isBatch) throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", "1");
    connection = DriverManager.getConnection("jdbc:duckdb:", settings);
    this.isBatch = isBatch;
    execute(TABLES.replace("$zone", zone));
  }

  /** The last instant of a window, given that rows are due before {@code due}. */
  private static String endOf(Kind kind) {
    return switch (kind) {
      case SLIDING -> "CASE WHEN $batch AND whole_days(hop) THEN midnight(due) ELSE due END - 1";
      case THIS_MONTH -> "due - 1";
      case WHOLE_MONTHS -> "month_start(least(read_at, loaded_to), 0) - 1";
    };
  }

  private static String startOf(Kind kind) {
    return switch (kind) {
      case SLIDING ->
          """
          CASE WHEN length = 0 THEN 0 WHEN hop = 0 THEN minus(hi, length) + 1
            WHEN whole_days(hop) THEN midnight(minus(hi + $batch::BIGINT, length))
            ELSE minus(hi + $batch::BIGINT, length) // hop * hop END""";
      case THIS_MONTH -> "month_start(read_at, 0)";
      case WHOLE_MONTHS -> "month_start(hi, length - 1)";
    };
  }

  /** Of the values {@code vs}, oldest first, which are null if there are none. */
  private static String valueOf(Agg agg) {
    return switch (agg) {
      case COUNT -> "coalesce(len(vs), 0)";
      case COUNT_DISTINCT, APPROX_DISTINCT -> "coalesce(list_unique(vs), 0)";
      case SUM -> "coalesce(list_sum(vs), 0)";
      case AVG -> "list_avg(vs)";
      case MIN -> "list_min(vs)";
      case MAX -> "list_max(vs)";
      case FIRST -> "vs[1]";
      case LAST -> "vs[-1]";
      case NTH_LAST -> "vs[-%d]".formatted(CrossedFeature.NTH);
      case VARIANCE -> "list_var_samp(vs)";
      case STDDEV -> "list_stddev_samp(vs)";
      case TIME_SINCE_LAST -> "(present - newest) / 1e6";
      case SLOPE -> "slope";
      case PERCENTILE, APPROX_PERCENTILE ->
          "list_sort(vs)[ceil(%s * len(vs))::BIGINT]".formatted(CrossedFeature.SHARE);
      case MODE ->
          "list_min(list_transform(map_entries(list_histogram(vs)), lambda e: [-e.value::BIGINT, e.key]))[2]";
    };
  }

  void add(CrossedFeature one) {
    CrossedFeature.Form form = one.form();
    insert(
        "features",
        one.number(),
        form.agg().name(),
        form.shape().kind().name(),
        form.shape().length(),
        form.shape().hop(),
        form.choice().name(),
        one.of() == null ? "" : one.of(),
        one.where(),
        one.ago(),
        one.isLinked());
  }

  void insert(String table, Object... row) {
    insertAll(table, List.<Object[]>of(row));
  }

  void insertAll(String table, List<Object[]> rows) {
    if (!rows.isEmpty()) {
      execute(
          rows.stream()
              .map(
                  row ->
                      Stream.of(row)
                          .map(cell -> cell instanceof String ? "'" + cell + "'" : "" + cell)
                          .collect(joining(",", "(", ")")))
              .collect(joining(",", "INSERT INTO " + table + " VALUES ", "")));
    }
  }

  /** For each feature, in order. */
  List<Truth> truths(long shop, long time, long asOf) {
    String query =
        TRUTHS
            .replace("$ends", cases(Kind.values(), SqlHistory::endOf))
            .replace("$starts", cases(Kind.values(), SqlHistory::startOf))
            .replace("$values", cases(Agg.values(), SqlHistory::valueOf))
            .replace("$newest", "" + CrossedFeature.NEWEST)
            .replace("$batch", "" + isBatch)
            .replace("$never", "" + Times.NEVER)
            .replace("$shop", "" + shop)
            .replace("$time", "" + time)
            .replace("$asOf", "" + asOf);
    return select(query).stream()
        .map(
            row ->
                new Truth(
                    (Double) row[0],
                    (Long) row[1],
                    (Long) row[2],
                    (Boolean) row[3],
                    (Boolean) row[4],
                    (Boolean) row[5]))
        .toList();
  }

  /** The seconds from a shop's newest row to the time a month earlier. */
  double ageAMonthAgo(long shop, long time, long asOf) {
    String query =
        "SELECT (earlier(%1$d, '1mo') - max(t)) / 1e6 FROM shops WHERE shop = %2$d AND t <= earlier(%1$d, '1mo') AND accepted <= %3$d";
    return (Double) select(query.formatted(time, shop, asOf)).getFirst()[0];
  }

  boolean hasEvents(long shop, long asOf) {
    return !select("FROM visible(%d) WHERE shop = %d LIMIT 1".formatted(asOf, shop)).isEmpty();
  }

  private static <E extends Enum<E>> String cases(E[] all, Function<E, String> sql) {
    return Stream.of(all)
        .map(one -> "WHEN '%s' THEN %s".formatted(one.name(), sql.apply(one)))
        .collect(joining(" "));
  }

  List<Object[]> select(String query) {
    try (Statement statement = connection.createStatement();
        ResultSet found = statement.executeQuery(query)) {
      List<Object[]> rows = new ArrayList<>();
      while (found.next()) {
        Object[] row = new Object[found.getMetaData().getColumnCount()];
        for (int column = 0; column < row.length; column++) {
          row[column] = found.getObject(column + 1);
        }
        rows.add(row);
      }
      return rows;
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  void execute(String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
