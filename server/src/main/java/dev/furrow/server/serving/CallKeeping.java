package dev.furrow.server.serving;

import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps {@link RecentCalls} on disk, so that a quiet caller outlasts a restart of all nodes. */
final class CallKeeping implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CallKeeping.class);

  private final CheckedFile<RecentCalls.Digest> file;
  private final RecentCalls calls;
  private final boolean remembers;
  private final ScheduledExecutorService writer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("recent-calls").daemon().factory());

  private long saved;
  private boolean failing;

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until it is closed.
  CallKeeping(Path dataFolder, RecentCalls calls) {
    this.calls = calls;
    file = new CheckedFile<>(dataFolder.resolve("recent-calls"), RecentCalls.Digest.class);
    remembers = load();
    saved = calls.revision();
    writer.scheduleWithFixedDelay(this::save, 1, 1, TimeUnit.SECONDS);
  }

  /** False in a new folder, as after a restore, and after an upgrade. */
  boolean remembers() {
    return remembers;
  }

  private boolean load() {
    try {
      if (file.read() instanceof RecentCalls.Digest digest) {
        calls.learn(digest);
        return true;
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Can't read {}, so it counts as lost: {}", file.path(), e.toString());
    }
    return false;
  }

  private void save() {
    long revision = calls.revision();
    if (revision == saved) {
      return;
    }
    try {
      file.write(calls.digest(_ -> true));
      saved = revision;
      failing = false;
    } catch (IOException e) {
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
