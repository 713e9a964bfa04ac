package dev.furrow.store.summary;

import dev.furrow.core.FurrowException;
import dev.furrow.store.FileSet;
import dev.furrow.store.Sight;
import dev.furrow.store.Summary;
import dev.furrow.store.SummaryOffer;
import dev.furrow.store.bytes.ByteSource;
import dev.furrow.store.bytes.Health;
import dev.furrow.store.compaction.StoreJobs;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The summaries of one store. They are in no manifest or snapshot: each file describes itself, and
 * without them reads are only slower.
 */
public final class SummaryShelf {
  private static final Logger LOG = LoggerFactory.getLogger(SummaryShelf.class);
  private static final String SUMMARY = ".summary";
  private static final String DRAFT = "-draft";

  /** Those that foresaw a load first, since they serve only once that has outdated the others. */
  private static final Comparator<SummaryRun> BY_PREFERENCE =
      Comparator.comparing((SummaryRun summary) -> summary.foreseenLoad() != 0)
          .thenComparingLong(SummaryRun::asOf)
          .reversed();

  private final Path folder;
  private final long fileBytes;
  private final Health health;

  /** Without the supplements, which each has with it. */
  private final Map<Integer, List<SummaryRun>> byTable = new ConcurrentHashMap<>();

  /** By table, the last that this copy wrote. */
  private final Map<Integer, Offered> offered = new ConcurrentHashMap<>();

  private record Offered(SummaryOffer offer, List<Path> paths) {}

  /**
   * Opens the sound summaries of what was flushed by a time, and deletes the others.
   *
   * @param fileBytes a file ends with the entity that takes it past this
   */
  public SummaryShelf(Path folder, long flushedAt, long fileBytes, Health health)
      throws IOException {
    this.folder = folder;
    this.fileBytes = fileBytes;
    this.health = health;
    List<SummaryFile> found = new ArrayList<>();
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder, "*" + SUMMARY + "*")) {
      for (Path path : paths) {
        if (!path.toString().endsWith(SUMMARY) || !open(path, found)) {
          Files.delete(path);
        }
      }
    }
    for (SummaryRun summary : assemble(found)) {
      if (!summary.isComplete() || summary.asOf() > flushedAt) {
        delete(summary);
      } else if (summary.label().isBase()) {
        byTable.computeIfAbsent(summary.tableId(), _ -> new ArrayList<>()).add(summary);
      } else {
        attach(summary);
      }
    }
  }

  private static boolean open(Path path, List<SummaryFile> opened) throws IOException {
    try {
      return opened.add(SummaryFile.open(path));
    } catch (FurrowException e) {
      LOG.warn("Dropping {}: {}", path, e.getMessage());
      return false;
    }
  }

  /** Supplements last, and otherwise the best first: a crash may have left the replaced ones. */
  private static List<SummaryRun> assemble(List<SummaryFile> files) {
    return files.stream().collect(Collectors.groupingBy(SummaryFile::label)).values().stream()
        .map(SummaryRun::new)
        .sorted(
            Comparator.comparing((SummaryRun summary) -> !summary.label().isBase())
                .thenComparing(BY_PREFERENCE))
        .toList();
  }

  private void attach(SummaryRun supplement) throws IOException {
    for (SummaryRun base : byTable.getOrDefault(supplement.tableId(), List.of())) {
      if (base.label().equals(supplement.label().ofBase())) {
        base.supplementWith(supplement);
        return;
      }
    }
    delete(supplement);
  }

  /** The summary that a read may try, if there is one. */
  public @Nullable Summary find(int tableId, long eventTime, Sight sight) {
    List<SummaryRun> summaries = byTable.getOrDefault(tableId, List.of());
    for (int i = 0; i < summaries.size(); i++) {
      if (summaries.get(i).serves(eventTime, sight)) {
        return summaries.get(i);
      }
    }
    return null;
  }

  /** Takes the drafts of the offer's files, which are on the shelf by now. */
  void offer(SummaryOffer offer, List<Path> drafts) {
    offered.put(
        offer.files().tableId(),
        new Offered(offer, drafts.stream().map(SummaryShelf::published).toList()));
  }

  public List<SummaryOffer> offers(long asOf) {
    return offered.values().stream()
        .map(Offered::offer)
        .filter(offer -> offer.asOf() == asOf)
        .toList();
  }

  /** A file of an offer, unless it has been replaced. */
  public @Nullable ByteSource offered(String sha256) {
    for (Offered each : offered.values()) {
      FileSet files = each.offer().files();
      int number = files.files().stream().map(FileSet.File::sha256).toList().indexOf(sha256);
      if (number >= 0) {
        return byTable.getOrDefault(files.tableId(), List.of()).stream()
            .flatMap(SummaryRun::files)
            .map(file -> file.records().file())
            .filter(file -> file.path().equals(each.paths().get(number)))
            .findAny()
            .orElse(null);
      }
    }
    return null;
  }

  public Path folder() {
    return folder;
  }

  long fileBytes() {
    return fileBytes;
  }

  Path newDraft(int tableId) {
    return folder.resolve("table" + tableId + "-" + UUID.randomUUID() + SUMMARY + DRAFT);
  }

  /** Puts finished drafts, perhaps none, in the place of a table's summaries, but for some. */
  synchronized void replace(int tableId, List<Path> drafts, Predicate<SummaryRun> stays)
      throws IOException {
    offered.remove(tableId);
    Map<Boolean, List<SummaryRun>> earlier =
        byTable.getOrDefault(tableId, List.of()).stream().collect(Collectors.partitioningBy(stays));
    byTable.put(
        tableId,
        Stream.concat(publish(drafts).stream(), earlier.getOrDefault(true, List.of()).stream())
            .sorted(BY_PREFERENCE)
            .toList());
    for (SummaryRun summary : earlier.getOrDefault(false, List.of())) {
      delete(summary);
    }
  }

  synchronized void supplement(List<Path> drafts) throws IOException {
    for (SummaryRun supplement : publish(drafts)) {
      attach(supplement);
    }
  }

  private List<SummaryRun> publish(List<Path> drafts) throws IOException {
    health.check();
    List<SummaryFile> files = new ArrayList<>();
    for (Path draft : drafts) {
      files.add(
          SummaryFile.open(Files.move(draft, published(draft), StandardCopyOption.ATOMIC_MOVE)));
    }
    return assemble(files);
  }

  private static Path published(Path draft) {
    return draft.resolveSibling(draft.getFileName().toString().replace(DRAFT, ""));
  }

  private static void delete(SummaryRun summary) throws IOException {
    for (SummaryFile file : summary.files().toList()) {
      file.records().file().holdOpen();
      file.release();
      Files.deleteIfExists(file.records().file().path());
    }
  }

  public synchronized void close() {
    byTable.values().stream()
        .flatMap(List::stream)
        .flatMap(SummaryRun::files)
        .forEach(SummaryFile::release);
    byTable.clear();
  }

  /**
   * A job for later, which deletes the summaries that there are now, and any as of an earlier time.
   */
  public StoreJobs.Job droppingPresent(long now) {
    List<SummaryRun> present = byTable.values().stream().flatMap(List::stream).toList();
    return () -> {
      for (int tableId : byTable.keySet()) {
        replace(tableId, List.of(), summary -> summary.asOf() >= now && !present.contains(summary));
      }
    };
  }

  public void retain(Set<Integer> tableIds) throws IOException {
    for (int tableId : byTable.keySet()) {
      if (!tableIds.contains(tableId)) {
        replace(tableId, List.of(), _ -> false);
      }
    }
  }
}
