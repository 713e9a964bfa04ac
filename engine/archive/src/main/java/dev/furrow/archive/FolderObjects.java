package dev.furrow.archive;

import static java.nio.file.StandardOpenOption.READ;

import dev.furrow.core.backup.ArchiveUrl;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Objects as the files of a folder that all nodes share. The folder itself is never created here,
 * and its absence is an outage: an unmounted disk must not pass for an empty archive.
 */
final class FolderObjects implements ObjectStore {
  static final String UNFINISHED = ".unfinished";

  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().daemon().name("archive-folder-", 1).factory());

  private interface Writing {
    void to(Path file) throws IOException;
  }

  private final ArchiveUrl url;
  private final Path root;
  private final boolean isLabelled;

  FolderObjects(ArchiveUrl url, boolean isLabelled) {
    this.isLabelled = isLabelled;
    this.url = url;
    root = url.folder();
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) {
    return apart(() -> put(key, draft -> Files.write(draft, bytes)));
  }

  @Override
  public boolean putIfAbsent(String key, Path file) {
    return apart(() -> put(key, draft -> Files.copy(file, draft)));
  }

  private boolean put(String key, Writing writing) {
    requireRoot();
    try {
      Path draft = createFolder(root.resolve(UNFINISHED)).resolve(UUID.randomUUID().toString());
      try {
        writing.to(draft);
        sync(draft);
        boolean isNew = link(root.resolve(key), draft);
        requireRoot();
        return isNew;
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /** Unlike a rename, a link fails if its name is taken. */
  private boolean link(Path file, Path draft) throws IOException {
    while (true) {
      try {
        Path folder = createFolder(file.resolveSibling(""));
        Files.createLink(file, draft);
        sync(folder);
        return true;
      } catch (FileAlreadyExistsException e) {
        return false;
      } catch (NoSuchFileException e) {
        // Unless the draft has gone too, a delete has just removed the empty folder.
        if (!Files.exists(draft)) {
          throw e;
        }
      }
    }
  }

  private Path createFolder(Path folder) throws IOException {
    if (!folder.equals(root) && !Files.isDirectory(folder)) {
      Path parent = createFolder(folder.resolveSibling(""));
      try {
        Files.createDirectory(folder);
      } catch (FileAlreadyExistsException e) {
        // Another put was first.
      }
      sync(parent);
    }
    return folder;
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  @Override
  public <T> @Nullable T read(String key, long offset, long length, Reading<T> reading) {
    Supplier<Optional<T>> once = () -> Optional.ofNullable(readHere(key, offset, length, reading));
    return apart(() -> once.get().or(once)).orElse(null);
  }

  private <T> @Nullable T readHere(String key, long offset, long length, Reading<T> reading) {
    try (FileChannel file = FileChannel.open(root.resolve(key), READ)) {
      InputStream rest = Channels.newInputStream(file.position(offset));
      return reading.from(
          length == TO_THE_END
              ? rest
              : new ByteArrayInputStream(rest.readNBytes(Math.toIntExact(length))));
    } catch (NoSuchFileException e) {
      requireRoot();
      return null;
    } catch (IOException e) {
      throw failure(e);
    }
  }

  @Override
  public void list(String folder, Consumer<Listed> each) {
    runApart(() -> listHere(folder, each));
  }

  private void listHere(String folder, Consumer<Listed> each) {
    try {
      Files.walkFileTree(
          root.resolve(folder),
          new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
              Listed listed = new Listed(root.relativize(file).toString(), attributes.size());
              if (!listed.isLitter()) {
                each.accept(listed);
              }
              return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException e) throws IOException {
              if (e instanceof NoSuchFileException) {
                return FileVisitResult.CONTINUE;
              }
              throw e;
            }
          });
    } catch (IOException e) {
      throw failure(e);
    }
    requireRoot();
  }

  @Override
  public void delete(String key) {
    runApart(() -> deleteHere(key));
  }

  @Override
  public void discardUnfinished(Duration idle) {
    long cutoff = System.currentTimeMillis() - idle.toMillis();
    list(
        UNFINISHED + "/",
        draft -> {
          if (root.resolve(draft.key()).toFile().lastModified() < cutoff) {
            var _ = root.resolve(draft.key()).toFile().delete();
          }
        });
  }

  private void deleteHere(String key) {
    requireRoot();
    try {
      Path path = root.resolve(key);
      while (!path.equals(root) && Files.deleteIfExists(path)) {
        path = path.resolveSibling("");
        sync(path);
      }
    } catch (DirectoryNotEmptyException | NoSuchFileException e) {
      // The folder has other objects, or another delete has removed it.
    } catch (IOException e) {
      throw failure(e);
    }
  }

  /**
   * A virtual thread that waits for a file keeps its carrier, and a silent mount would take them
   * all.
   */
  private static <T> T apart(Supplier<T> call) {
    if (!Thread.currentThread().isVirtual()) {
      return call.get();
    }
    try {
      return CompletableFuture.supplyAsync(call, THREADS).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private static void runApart(Runnable call) {
    var _ =
        apart(
            () -> {
              call.run();
              return true;
            });
  }

  private void requireRoot() {
    if (!Files.isDirectory(root)) {
      throw failure(new NoSuchFileException(root.toString()));
    }
    if (isLabelled && !Files.exists(root.resolve(LABEL))) {
      throw ArchiveException.unlabelled();
    }
  }

  private ArchiveException failure(IOException e) {
    String cause = Files.isDirectory(root) ? e.toString() : "there is no such folder";
    return new ArchiveException("the archive at " + url + " is unavailable: " + cause, e);
  }
}
