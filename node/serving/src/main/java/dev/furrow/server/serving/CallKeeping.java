package dev.furrow.server.serving;

import dev.furrow.core.DataPlace;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;
import dev.furrow.core.Repeated;
import dev.furrow.core.Times;
import dev.furrow.timeline.Timeline;
import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps {@link RecentCalls} on disk, so that a quiet caller outlasts a restart of all nodes. */
public final class CallKeeping implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CallKeeping.class);

  /**
   * @param forgottenBefore see {@link FirstMinute}, which a restart must not cut short
   */
  private record Kept(List<RecentCalls.Heard> calls, @Micros long forgottenBefore) {}

  private static final long UNSAVED = -1;

  private final CheckedFile<Kept> file;
  private final RecentCalls calls;
  private final Timeline timeline;
  private final FirstMinute firstMinute;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("recent-calls").daemon().factory());

  private long savedRevision;
  private long savedForgottenBefore;
  private boolean failing;

  public CallKeeping(Path dataFolder, RecentCalls calls, Timeline timeline) {
    this.calls = calls;
    this.timeline = timeline;
    file = new CheckedFile<>(DataPlace.RECENT_CALLS.in(dataFolder), Kept.class);
    Kept kept = load();
    kept.calls().forEach(calls::learn);
    savedRevision = calls.revision();
    savedForgottenBefore = kept.forgottenBefore();
    firstMinute = new FirstMinute(timeline, kept.forgottenBefore());
    var _ = Repeated.on(writer, "call-keeping", Duration.ofSeconds(1), this::save);
  }

  public FirstMinute firstMinute() {
    return firstMinute;
  }

  /** Returns once the file has no call that names an erased key. */
  public void saveNow() {
    if (CompletableFuture.supplyAsync(
            () -> {
              savedRevision =
                  UNSAVED; // The file may have calls that were since replaced in memory.
              save();
              return failing;
            },
            writer)
        .join()) {
      throw FurrowException.unavailable("can't write " + file.path());
    }
  }

  /** There is no file in a new folder, as after a restore, or after an upgrade. */
  private Kept load() {
    try {
      if (file.read() instanceof Kept kept) {
        return kept;
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Can't read {}, so it counts as lost: {}", file.path(), e.toString());
    }
    return new Kept(List.of(), Times.NEVER);
  }

  /** It throws nothing, since the executor would never run it again. */
  private void save() {
    try {
      calls.forgetOld(timeline.time());
      calls.forgetErased(timeline.catalog().erasures());
      long revision = calls.revision();
      long forgottenBefore = firstMinute.forgottenBefore();
      boolean needsFile = revision > 0 || (savedRevision == UNSAVED && Files.exists(file.path()));
      if (needsFile && (revision != savedRevision || forgottenBefore != savedForgottenBefore)) {
        file.write(new Kept(calls.digest(_ -> true).calls(), forgottenBefore));
        savedRevision = revision;
        savedForgottenBefore = forgottenBefore;
      }
      failing = false;
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        LOG.warn("Can't write {} yet: {}", file.path(), e.toString());
      }
      failing = true;
    }
  }

  @Override
  public void close() {
    writer.execute(this::save);
    writer.close();
  }
}
