package dev.furrow.server.archive;

import dev.furrow.archive.Archive;
import dev.furrow.core.Times;
import dev.furrow.store.ArchivedRuns;
import dev.furrow.store.FileSet;
import dev.furrow.store.Rounds;
import dev.furrow.store.ShardStore;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one store's files in the archive. The shard's primary uploads them. Another copy does so
 * only once the archive has gained none of its files for a round. Each reads back every byte before
 * it lets its own go. One thread at a time uses it.
 */
final class Custody implements ArchivedRuns.Custodian {
  /** After a long outage, the primary must get its chance too. */
  private static final int LEAST_LOOKS = 3;

  private record Wait(long lacking, int looks) {}

  final ShardStore store;

  /** Held from before the archive takes a file until the store lists it. */
  final Lock turn = new ReentrantLock();

  private final Archive archive;
  private final StoreRoot.Copy copy;
  private final BooleanSupplier isPrimary;
  private Set<String> held = Set.of();
  private long heldAt = Times.BEGINNING;

  /** By the first file of each step that waits for the primary. */
  private final Map<String, Wait> waits = new HashMap<>();

  private long lastNewsAt;
  private @Nullable List<FileSet.File> unheld;

  Custody(Archive archive, StoreRoot.Copy copy, ShardStore store, BooleanSupplier isPrimary) {
    this.archive = archive;
    this.copy = copy;
    this.store = store;
    this.isPrimary = isPrimary;
  }

  /** Writes the round's {@link StoreRoot}, if that is due. */
  void renew() {
    hold(List.of());
  }

  void renewNow() {
    heldAt = Times.BEGINNING;
    renew();
  }

  /**
   * Once, the files that this copy's last root did not keep when the store came, as on an old disk.
   */
  List<FileSet.File> takeUnheld() {
    List<FileSet.File> found = Objects.requireNonNull(unheld);
    unheld = List.of();
    return found;
  }

  private List<FileSet.File> findUnheld() {
    Set<String> kept =
        StoreRoot.newestOf(archive.roots(copy.folder())) instanceof StoreRoot last
            ? Objects.requireNonNullElse(archive.held(last.name()), Set.of())
            : Set.of();
    return store.archived().files().stream().filter(file -> !kept.contains(file.sha256())).toList();
  }

  private void hold(Collection<FileSet.File> leaving) {
    if (unheld == null) {
      // If that root can't be read, the next attempt goes on without it.
      unheld = store.archived().files();
      unheld = findUnheld();
    }
    long time = store.readableAt();
    Set<String> files = new HashSet<>();
    store.archived().files().forEach(file -> files.add(file.sha256()));
    leaving.forEach(file -> files.add(file.sha256()));
    if (heldAt <= time - Rounds.LENGTH || !held.containsAll(files)) {
      heldAt = Times.BEGINNING; // A root that failed may yet appear, and outdate the last.
      StoreRoot root = StoreRoot.fresh(copy, time);
      archive.hold(root.name(), files);
      archive.hold(root.confirmation().name(), Set.of());
      held = files;
      heldAt = time;
    }
  }

  @Override
  public boolean takes(SequencedMap<FileSet.File, Path> files) {
    hold(files.keySet());
    return (isPrimary.getAsBoolean() || !awaitsPrimary(files)) && takesAtOnce(files);
  }

  boolean takesAtOnce(SequencedMap<FileSet.File, Path> files) {
    hold(files.keySet());
    files.forEach((file, path) -> archive.secure(file.sha256(), path));
    return true;
  }

  private boolean awaitsPrimary(SequencedMap<FileSet.File, Path> files) {
    long lacking = files.keySet().stream().filter(file -> !archive.has(file.sha256())).count();
    String step = files.firstEntry().getKey().sha256();
    Wait former = waits.remove(step);
    Wait wait =
        new Wait(lacking, former != null && former.lacking == lacking ? former.looks + 1 : 0);
    if (wait.looks == 0) {
      lastNewsAt = store.readableAt();
    }
    boolean goesOn =
        lacking > 0
            && (wait.looks < LEAST_LOOKS || store.readableAt() - lastNewsAt < Rounds.LENGTH);
    if (goesOn) {
      waits.put(step, wait);
    }
    return goesOn;
  }
}
