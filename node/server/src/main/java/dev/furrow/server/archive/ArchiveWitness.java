package dev.furrow.server.archive;

import static dev.furrow.archive.ObjectStore.LABEL;

import dev.furrow.archive.ArchiveException;
import dev.furrow.archive.ObjectStore;
import dev.furrow.backup.LastRecord;
import dev.furrow.core.Futures;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.server.scheduling.Periodic;
import dev.furrow.timeline.NodeTimeline;
import dev.furrow.timeline.feed.OutsideWitness;
import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Asks the archive, once after each start, for the newest entry that it has of the registry. If all
 * machines were put back or emptied, nothing else knows that the cluster had gone further.
 */
final class ArchiveWitness implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(2);

  private final NodeTimeline timeline;
  private final OutsideWitness witness;

  /** The catalog names the archive too, but is known only once the registry works. */
  private final CheckedFile<ArchiveUrl> note;

  private final Lock asking = new ReentrantLock();
  private final Periodic schedule;
  private volatile @Nullable ArchiveUrl noted;
  private boolean isHeard;
  private volatile boolean isJudged;

  /** Call before the timeline starts. */
  ArchiveWitness(NodeTimeline timeline) throws IOException {
    this.timeline = timeline;
    witness = timeline.outsideWitness();
    note = new CheckedFile<>(timeline.settings().folder().resolve("archive"), ArchiveUrl.class);
    noted =
        ArchiveSettings.read(timeline.settings().identityFolder()) instanceof ArchiveSettings first
            ? first.url()
            : note.read();
    if (noted != null) {
      witness.expect();
    }
    schedule = Periodic.guardingItself("archive-witness", Duration.ZERO, PAUSE, this::step);
    schedule.wake();
  }

  /** Call before a point is written, which would hide what the archive knew. */
  void requireAgreement() {
    if (!isJudged) {
      ask();
      // A leader that this node's word refutes gives it no further proof.
      Futures.await(timeline.barrier());
      isJudged = true;
    }
  }

  private void step() {
    ask();
    if (noted == null && timeline.catalog().archive() instanceof ArchiveSettings set) {
      try {
        note.write(set.url());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      noted = set.url();
    }
  }

  private void ask() {
    asking.lock();
    try {
      ArchiveUrl known =
          timeline.catalog().archive() instanceof ArchiveSettings set ? set.url() : noted;
      if (!isHeard && known != null) {
        LastRecord last = lastRecordAt(known);
        witness.hear(last.exists(), last.witness());
        isHeard = true;
      }
    } finally {
      witness.wasAsked();
      asking.unlock();
    }
  }

  private LastRecord lastRecordAt(ArchiveUrl known) {
    try (ObjectStore objects = ObjectStore.labelledAt(known)) {
      if (objects.get(LABEL) == null) {
        throw ArchiveException.unlabelled();
      }
      return LastRecord.of(objects, timeline.clusterId());
    }
  }

  @Override
  public void close() {
    schedule.close();
  }
}
