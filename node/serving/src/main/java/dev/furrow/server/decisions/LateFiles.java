package dev.furrow.server.decisions;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The synced files of {@link LateEntries}. Each is deleted once its shards have all that it holds.
 * For the one thread that it is given.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed deletion is logged, and tried again.
final class LateFiles {
  private static final Logger LOG = LoggerFactory.getLogger(LateFiles.class);

  private static final class Late {
    final SpoolFile file;
    final CompletableFuture<Void> gone = new CompletableFuture<>();
    int unstoredWrites;

    Late(SpoolFile file) {
      this.file = file;
    }
  }

  private final Path folder;
  private final Executor thread;
  private final Set<Late> all = new HashSet<>();
  private @Nullable Late open;

  LateFiles(Path folder, Executor thread) {
    this.folder = folder;
    this.thread = thread;
  }

  /** Keeps entries until they are stored. */
  void add(List<SpoolFile.Entry> entries, CompletableFuture<Void> stored) throws IOException {
    Late late = open == null ? new Late(SpoolFile.newIn(Files.createDirectories(folder))) : open;
    all.add(late);
    // Nothing may follow a write that failed part way, or a reader would skip it.
    open = null;
    try {
      open = late.file.append(entries) < Sheet.BYTES ? late : null;
    } catch (IOException e) {
      deleteIfStored(late);
      throw e;
    }
    late.unstoredWrites++;
    stored.thenRunAsync(
        () -> {
          late.unstoredWrites--;
          deleteIfStored(late);
        },
        thread);
  }

  private void deleteIfStored(Late late) {
    if (late.unstoredWrites > 0) {
      return;
    }
    if (late.equals(open)) {
      open = null;
    }
    try {
      late.file.delete();
      all.remove(late);
      late.gone.complete(null);
    } catch (IOException e) {
      LOG.warn("Can't delete {} yet: {}", late.file.path(), e.toString());
      CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS, thread)
          .execute(() -> deleteIfStored(late));
    }
  }

  /** Completes once no file has an entry that was added before. */
  CompletableFuture<Void> drain() {
    open = null;
    return CompletableFuture.allOf(
        all.stream().map(late -> late.gone).toArray(CompletableFuture<?>[]::new));
  }

  void deleteAll() {
    for (Late late : List.copyOf(all)) {
      late.unstoredWrites = 0;
      deleteIfStored(late);
    }
  }
}
