package dev.furrow.faults.nemesis;

import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.local.LocalCluster;
import dev.furrow.local.Program;
import dev.furrow.local.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code furrow backup}, and keeps the newest one that it calls finished, or an instant of the
 * archive.
 */
public final class Backups {
  public record Backup(RestoreOptions from, long instant) {}

  private static final Duration LIMIT = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Path home;
  private int attempts;
  private @Nullable Backup newest;
  private long archived;

  public Backups(LocalCluster cluster, Path home) {
    this.cluster = cluster;
    this.home = home;
  }

  public Optional<Backup> newest() {
    return archived == 0
        ? Optional.ofNullable(newest)
        : Optional.of(
            new Backup(
                new RestoreOptions(archiveIn(home).url().text(), archived, null, null), archived));
  }

  public static ArchiveSettings archiveIn(Path home) {
    return new ArchiveSettings(
        ArchiveUrl.of(home.resolve("archive")), ArchiveSettings.USUAL_WINDOW);
  }

  void withoutArchive(Runnable meanwhile) throws IOException {
    Path folder = archiveIn(home).url().folder();
    Path away = Files.move(folder, home.resolve("unmounted"));
    meanwhile.run();
    Files.move(away, folder);
  }

  /** Returns the newest instant so far. */
  long noteArchived(long instant) {
    archived = Math.max(archived, instant);
    return archived;
  }

  boolean hasArchived() {
    return archived != 0;
  }

  boolean haveAllFailed() {
    return attempts > 0 && newest == null;
  }

  /** Returns whether the backup was finished. One may fail if a node restarts under it. */
  boolean take(Runnable meanwhile, Consumer<String> incident) throws IOException {
    Path dir = Files.createDirectories(home).resolve("backup-" + ++attempts);
    Path answer = Path.of(dir + ".json");
    List<String> arguments = List.of("backup", dir.toString(), "--json");
    ProcessBuilder command =
        new ProcessBuilder(Program.CLI.command(List.of(), "dev.furrow.cli.Main", arguments))
            .redirectOutput(answer.toFile())
            .redirectError(Path.of(dir + ".log").toFile());
    command.environment().put("FURROW_URL", String.join(",", cluster.urls()));
    command.environment().put("FURROW_TOKEN", cluster.token());
    Process process = command.start();
    meanwhile.run();
    if (!Waiting.until(() -> !process.isAlive(), LIMIT)) {
      incident.accept(dir.getFileName() + " neither finished nor failed within two minutes");
    }
    if (process.destroyForcibly().onExit().join().exitValue() != 0) {
      return false;
    }
    if (newest != null) {
      Disks.empty(Path.of(newest.from().source()));
    }
    newest =
        new Backup(
            new RestoreOptions(dir.toString(), null, null, "a drill"),
            Times.parse(Json.MAPPER.readTree(answer).required("as_of").asString()));
    return true;
  }
}
