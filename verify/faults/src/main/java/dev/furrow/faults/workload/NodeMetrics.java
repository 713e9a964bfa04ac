package dev.furrow.faults.workload;

import dev.furrow.client.Request;
import dev.furrow.faults.history.Fact;

/** Records the counters that show which ways the nodes took to their answers. */
record NodeMetrics(Session session) {
  void scrapeAll() {
    for (var node : session.nodes) {
      session.call(
          Request.get("/metrics").onlyTo(node).withTimeout(Session.ONE_NODE_TIMEOUT),
          answer -> counters(answer.text()),
          new Fact.Call("metrics"));
    }
  }

  private static Fact counters(String page) {
    return new Fact.Counters(
        sum(page, "furrow_summary_scans_total"),
        sum(page, "furrow_disk_requests_total"),
        sum(page, "furrow_disk_restarts_total"),
        sum(page, "furrow_settled_rows_total"),
        sum(page, "furrow_busy_scans_total"));
  }

  private static long sum(String page, String name) {
    return page.lines()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }
}
