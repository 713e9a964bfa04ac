import java.sql.*;

/** Writes ten tables and their labels, or times DuckDB's ASOF join of them on one thread. */
void main(String[] args) throws Exception {
  Statement db = DriverManager.getConnection("jdbc:duckdb:").createStatement();
  String at = "(TIMESTAMP '2026-01-01' + to_microseconds((%s)::BIGINT))::TIMESTAMPTZ event_time";
  long span = 100 * 86_400_000_000L;
  IntFunction<String> values = g -> IntStream.range(0, 20).mapToObj(i -> "random()::FLOAT g%d_%d".formatted(g, i)).collect(Collectors.joining(", "));
  if (args[0].equals("write")) {
    for (int g = 0; g < 10; g++) {
      db.execute("COPY (SELECT 10000000 + range %% 50000 borrower, %s, %s FROM range(1250000) ORDER BY 2) TO 'g%d.parquet'"
          .formatted(at.formatted("random() * " + (span - 1)), values.apply(g), g));
    }
    db.execute("COPY (SELECT range id, 10000000 + (random() * 49999)::INT borrower, %s FROM range(1000000)) TO 'labels.parquet'"
        .formatted(at.formatted("(1 + random()) * " + (span / 2 - 1))));
    return;
  }
  db.execute("SET threads = 1");
  Duration before = ProcessHandle.current().info().totalCpuDuration().get();
  for (int g = 0; g < 10; g++) {
    // The result is materialized in full, and not handed over.
    db.executeQuery(("SELECT g.* EXCLUDE (borrower, event_time) FROM 'labels.parquet' l ASOF LEFT JOIN 'g%d.parquet' g"
        + " ON l.borrower = g.borrower AND l.event_time >= g.event_time WHERE id < %s ORDER BY id").formatted(g, args[0])).close();
  }
  long millis = ProcessHandle.current().info().totalCpuDuration().get().minus(before).toMillis();
  System.out.printf("DuckDB, %s labels: %d a CPU-second%n", args[0], Long.parseLong(args[0]) * 1000 / millis);
}
