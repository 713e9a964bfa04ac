package dev.furrow.server.kafka;

import dev.furrow.catalog.tables.Table;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.Micros;
import dev.furrow.registry.Command;
import dev.furrow.server.http.Request;
import dev.furrow.server.http.TimelyChanges;
import dev.furrow.timeline.Timeline;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives up a table's rejects, with their marks and gaps. What is rejected meanwhile stays. */
record RejectDiscard(Timeline timeline, Quarantine quarantine, RejectMarks marks) {
  record Outcome(@Micros long acceptedAt, long discarded, List<Long> closedGaps) {}

  /**
   * What a run that fails has done stays done, so the audit entry comes first.
   *
   * @param entity whose rejects to give up, or null for all
   */
  Outcome run(Table table, @Nullable EntityKey entity, Request request, @Nullable String reason) {
    String detail = entity == null ? "all rejects" : "the rejects of one entity";
    TimelyChanges.submit(
        timeline, request, null, new Command.Note("discard_rejects", table.name(), detail, reason));
    List<Long> closed =
        entity == null
            ? new RejectGap(timeline, table.id())
                .closeAll(request.actor(), "its rejects were discarded")
            : List.of();
    long start = Futures.await(timeline.barrier());
    RejectPages rejectPages = new RejectPages(quarantine, table.id(), start);
    long discarded = 0;
    for (List<Reject> page = rejectPages.nextPage();
        !page.isEmpty();
        page = rejectPages.nextPage()) {
      List<Reject> gone =
          page.stream()
              .filter(reject -> reject.firstFiledAt() <= start)
              .filter(reject -> entity == null || entity.text().equals(reject.entity()))
              .toList();
      marks.write(gone.stream().flatMap(reject -> reject.unmarkings(table.id())));
      rejectPages.remove(gone);
      discarded += gone.size();
    }
    // A slow write may have put a mark after a replay or a discard had dealt with its reject.
    marks.sweep(table.id(), entity, start);
    return new Outcome(Futures.await(timeline.barrier()), discarded, closed);
  }
}
