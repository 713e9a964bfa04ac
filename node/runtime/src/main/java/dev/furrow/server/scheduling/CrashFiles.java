package dev.furrow.server.scheduling;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.furrow.core.DataPlace;
import dev.furrow.core.Json;
import dev.furrow.timeline.wire.CheckedFile;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * What a node's next start learns of a crash. Notes of the jobs under way are never synced, since
 * the machine outlives a crash. A disk that is full or hangs loses them, and stops no job.
 */
final class CrashFiles {
  private static final Logger LOG = LoggerFactory.getLogger(CrashFiles.class);
  private static final long PATIENCE_MILLIS = 50;
  private static final String NOTE = "running-";

  record Suspects(List<Suspect> all) {}

  private interface Write {
    void run() throws IOException;
  }

  private final Path mark;
  private final Path folder;
  private final CheckedFile<Suspects> suspects;
  private final BitSet notesInUse = new BitSet();

  /** Only the newest for each file, so that none pile up behind a disk that hangs. */
  private final Map<Path, Write> due = new ConcurrentHashMap<>();

  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("job-notes").daemon().factory());
  private volatile boolean hasCrashed;

  CrashFiles(Path dataFolder) {
    mark = DataPlace.CRASHED.in(dataFolder);
    folder = DataPlace.JOBS.in(dataFolder);
    suspects = new CheckedFile<>(folder.resolve("suspects"), Suspects.class);
    // A thread that a yielding one started would yield too.
    writer.execute(() -> {});
  }

  List<Suspect> suspects() throws IOException {
    return suspects.read() instanceof Suspects kept ? kept.all() : List.of();
  }

  /** None if the last process was stopped or killed, or lost its power. */
  Set<Job> jobsAtLastCrash() throws IOException {
    Set<Job> jobs = new HashSet<>();
    boolean crashed = Files.deleteIfExists(mark);
    Files.createDirectories(folder);
    try (DirectoryStream<Path> notes = Files.newDirectoryStream(folder, NOTE + "*")) {
      for (Path note : notes) {
        if (crashed) {
          jobs.addAll(read(note));
        }
        Files.delete(note);
      }
    }
    return jobs;
  }

  private static List<Job> read(Path note) throws IOException {
    String line = new String(Files.readAllBytes(note), UTF_8).lines().findFirst().orElse("[]");
    try {
      return List.of(Json.read(line.getBytes(UTF_8), Job[].class));
    } catch (JacksonException damaged) {
      return List.of();
    }
  }

  void keep(List<Suspect> all) {
    var _ = submit(suspects.path(), () -> suspects.write(new Suspects(all)));
  }

  /** Returns the note's number. */
  int note(List<Job> jobs) {
    int number;
    synchronized (notesInUse) {
      number = notesInUse.nextClearBit(0);
      notesInUse.set(number);
    }
    overwrite(number, jobs).completeOnTimeout(null, PATIENCE_MILLIS, TimeUnit.MILLISECONDS).join();
    return number;
  }

  void erase(int number) {
    var _ = overwrite(number, List.of());
    synchronized (notesInUse) {
      notesInUse.clear(number);
    }
  }

  /** In place, since file systems flush a file that was truncated. Only the first line counts. */
  private CompletableFuture<Void> overwrite(int number, List<Job> jobs) {
    if (hasCrashed) {
      return CompletableFuture.completedFuture(null);
    }
    Path note = folder.resolve(NOTE + number);
    String line = Json.MAPPER.writeValueAsString(jobs) + "\n";
    return submit(note, () -> Files.writeString(note, line, CREATE, WRITE));
  }

  /** The notes stay as they are while the node stops. */
  void markCrash() {
    hasCrashed = true;
    submit(mark, () -> Files.write(mark, new byte[0]))
        .completeOnTimeout(null, 5, TimeUnit.SECONDS)
        .join();
  }

  private CompletableFuture<Void> submit(Path file, Write write) {
    due.put(file, write);
    return CompletableFuture.runAsync(
        () -> {
          try {
            if (due.remove(file) instanceof Write newest) {
              newest.run();
            }
          } catch (IOException e) {
            LOG.debug("Can't write {}", file, e);
          }
        },
        writer);
  }
}
