package dev.furrow.server.decisions;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.shards.NodeRecord;
import dev.furrow.core.DataPlace;
import dev.furrow.core.Level;
import dev.furrow.net.LocalNode;
import dev.furrow.registry.Command;
import dev.furrow.registry.LoggingRules;
import dev.furrow.timeline.Timeline;
import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the audit log when a node has stopped with log entries that may have been only in its
 * memory. A file is in the data folder from the log's start until all that it took is safe. Another
 * then names the process, so the registry can tell an old or empty folder.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed report is retried.
final class UncleanStops {
  private static final Logger LOG = LoggerFactory.getLogger(UncleanStops.class);

  record Running(long processId) {}

  /** Since the last of which the registry has surely heard. */
  record CleanStops(List<Long> processIds) {}

  private final LocalNode self;
  private final Timeline timeline;
  private final ScheduledExecutorService timer;
  private final CheckedFile<Running> file;
  private final CheckedFile<CleanStops> cleanStops;
  private final List<Long> stoppedCleanly;
  private volatile boolean unreported;
  private volatile boolean isRegistered;
  private volatile boolean isKnown;

  UncleanStops(LocalNode self, Path dataFolder, Timeline timeline, ScheduledExecutorService timer) {
    this.self = self;
    this.timeline = timeline;
    this.timer = timer;
    file = new CheckedFile<>(DataPlace.LOGGING_DECISIONS.in(dataFolder), Running.class);
    unreported = Files.exists(file.path());
    cleanStops = new CheckedFile<>(DataPlace.CLEAN_STOPS.in(dataFolder), CleanStops.class);
    stoppedCleanly = readCleanStops();
    if (!unreported) {
      markRunning();
    }
    timer.execute(this::report);
  }

  /**
   * Whether the loss of this node's disk would be. Until the registry has heard of one of its
   * processes, the next would pass for the first.
   */
  boolean wouldBeAudited() {
    if (!isKnown && !isRegistered) {
      Catalog catalog = timeline.catalog();
      if (catalog.created()
          && (!catalog.cluster().level().isAtLeast(Level.V0_5)
              || (catalog.findNode(self.name()) instanceof NodeRecord own
                  && own.loggingProcess() != 0))) {
        isKnown = true;
      }
    }
    return isKnown || isRegistered;
  }

  private List<Long> readCleanStops() {
    try {
      return cleanStops.read() instanceof CleanStops stops ? stops.processIds() : List.of();
    } catch (IOException e) {
      LOG.warn("Can't read {}, so the last stop counts as unclean", cleanStops.path(), e);
      return List.of();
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
    Catalog catalog = timeline.catalog();
    boolean registers = catalog.created() && catalog.cluster().follows(Level.V0_5, timeline.time());
    if (!registers && !(unreported && catalog.created())) {
      timer.schedule(this::report, 100, TimeUnit.MILLISECONDS);
      return;
    }
    long process = timeline.processId();
    Command command =
        registers
            ? new Command.StartLogging(self.name(), process, unreported, stoppedCleanly)
            : LoggingRules.uncleanStop(self.name());
    timeline
        .submit(Actor.CLUSTER, registers ? null : "unclean-stop-" + process, command)
        .whenCompleteAsync(
            (_, failure) -> {
              unreported = unreported && failure != null;
              isRegistered = registers && failure == null;
              if (!isRegistered) {
                reportSoon();
              }
            },
            timer);
  }

  /** Every decision of this process is stored, or on the disk. */
  void stoppedCleanly() {
    try {
      List<Long> processIds = new ArrayList<>(isRegistered ? List.of() : stoppedCleanly);
      processIds.add(timeline.processId());
      cleanStops.write(new CleanStops(processIds));
      if (!unreported) {
        Files.deleteIfExists(file.path());
      }
    } catch (IOException e) {
      LOG.warn("Can't record this stop, so it will count as unclean", e);
    }
  }
}
