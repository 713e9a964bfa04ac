package dev.furrow.server.decisions;

import dev.furrow.catalog.access.Actor;
import dev.furrow.core.DataPlace;
import dev.furrow.net.LocalNode;
import dev.furrow.registry.Command;
import dev.furrow.timeline.Timeline;
import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the audit log when a node has stopped with log entries that may have been only in its
 * memory. A file is in the data folder from the log's start until all that it took is safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed report is retried.
final class UncleanStops {
  private static final Logger LOG = LoggerFactory.getLogger(UncleanStops.class);

  record Running(long processId) {}

  private final LocalNode self;
  private final Timeline timeline;
  private final ScheduledExecutorService timer;
  private final CheckedFile<Running> file;
  private volatile boolean unreported;

  UncleanStops(LocalNode self, Path dataFolder, Timeline timeline, ScheduledExecutorService timer) {
    this.self = self;
    this.timeline = timeline;
    this.timer = timer;
    file = new CheckedFile<>(DataPlace.LOGGING_DECISIONS.in(dataFolder), Running.class);
    unreported = Files.exists(file.path());
    if (unreported) {
      reportSoon();
    } else {
      markRunning();
    }
  }

  /** A node starts on a full disk too. */
  private void markRunning() {
    try {
      file.write(new Running(timeline.processId()));
    } catch (IOException e) {
      LOG.warn("Can't write {} yet: {}", file.path(), e.toString());
      timer.schedule(this::markRunning, 10, TimeUnit.SECONDS);
    }
  }

  private void reportSoon() {
    timer.schedule(this::report, 1, TimeUnit.SECONDS);
  }

  private void report() {
    Command note =
        new Command.Note(
            "unclean_stop",
            self.name(),
            "its last decisions before this start may be lost, unless they were durable",
            null);
    timeline
        .submit(Actor.CLUSTER, "unclean-stop-" + timeline.processId(), note)
        .whenCompleteAsync(
            (_, failure) -> {
              unreported = failure != null;
              if (unreported) {
                reportSoon();
              }
            },
            timer);
  }

  /** Every decision of this process is stored, or on the disk. */
  void stoppedCleanly() {
    try {
      if (!unreported) {
        Files.deleteIfExists(file.path());
      }
    } catch (IOException e) {
      LOG.warn("Can't remove {}, so this stop will count as unclean", file.path(), e);
    }
  }
}
