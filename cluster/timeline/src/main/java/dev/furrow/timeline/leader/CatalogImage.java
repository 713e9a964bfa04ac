package dev.furrow.timeline.leader;

import dev.furrow.timeline.wire.Bookmark;
import dev.furrow.timeline.wire.ImagePart;
import dev.furrow.timeline.wire.Update.EntryChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * A whole catalog that is being encoded, and every change since. Together they give the newest
 * catalog, however long the encoding takes and however much changes meanwhile.
 */
final class CatalogImage {
  /** Long enough for nodes that start together to share one. */
  private static final long KEPT_NANOS = Duration.ofSeconds(30).toNanos();

  private final Bookmark entry;
  private final CompletableFuture<byte[]> bytes;
  private final List<EntryChanges> since = new ArrayList<>();
  private long neededAt;

  CatalogImage(Bookmark entry, CompletableFuture<byte[]> bytes, long nanos) {
    this.entry = entry;
    this.bytes = bytes;
    neededAt = nanos;
  }

  void add(EntryChanges later) {
    since.add(later);
  }

  /** To be asked at each entry. One that failed, as for want of memory, is made anew. */
  boolean isWorthKeepingAt(long nanos) {
    if (!bytes.isDone()) {
      neededAt = nanos;
    }
    return !bytes.isCompletedExceptionally() && nanos - neededAt < KEPT_NANOS;
  }

  Bookmark entry() {
    return entry;
  }

  CompletableFuture<ImagePart> part(int offset, long nanos) {
    neededAt = nanos;
    return bytes.thenApply(image -> ImagePart.of(entry, image, offset));
  }

  boolean isReady() {
    return bytes.state() == Future.State.SUCCESS;
  }

  byte[] bytes() {
    return bytes.resultNow();
  }

  List<EntryChanges> since() {
    return List.copyOf(since);
  }
}
