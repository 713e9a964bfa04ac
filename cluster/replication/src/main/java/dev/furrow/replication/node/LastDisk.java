package dev.furrow.replication.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.shards.Salvage;
import dev.furrow.catalog.shards.ShardPlacement;
import dev.furrow.catalog.shards.Splits;
import dev.furrow.catalog.tables.Load;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.DataPlace;
import dev.furrow.core.EntityKey;
import dev.furrow.core.Futures;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import dev.furrow.core.Times;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.store.CorruptStoreException;
import dev.furrow.store.Progress;
import dev.furrow.store.manifest.Folder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a node's shards have beyond its registry log, without opening their stores. */
public record LastDisk(Path dataFolder, ShardHost host, FedCatalog fed) implements Salvage.Source {
  @Override
  public @Nullable Salvage beyond(
      Catalog logged, long proved, long logEnd, LongUnaryOperator endOfReign) {
    if (!FedCatalog.isKeptBy(logged)) {
      return null;
    }
    try {
      FedCatalog.Version kept = fed.find();
      // A survivor that restarts recovers again, upon a log that has taken in this disk already.
      long covered =
          logged.cluster().lost().stream().mapToLong(TimeRange::to).reduce(proved, Math::max);
      boolean logHasTheCatalog =
          kept != null && kept.time() <= Math.max(covered, endOfReign.applyAsLong(kept.reign()));
      if (kept != null && !logHasTheCatalog && FedCatalog.isKeptBy(kept.catalog())) {
        List<Salvage.Copy> copies = copiesBy(kept.catalog(), kept.time(), Long.MAX_VALUE);
        long wholeThrough = wholeThrough(kept, copies);
        List<Load> partial = loadsSealedAfter(wholeThrough, kept.catalog(), logged);
        if (copies.size() == kept.catalog().placements().size()
            && (wholeThrough == Times.NEVER
                || (isNeeded(kept.catalog(), proved)
                    && isSafe(kept.catalog(), logged, partial, lacking(kept, copies))))) {
          return new Salvage(
              kept.catalog().encode(),
              copies,
              cutAt(copies, Math.max(logEnd, kept.time())),
              partial.stream().map(Load::id).toList());
        }
      }
      List<Salvage.Copy> copies =
          copiesBy(logged, proved, logHasTheCatalog ? Long.MAX_VALUE : proved);
      return new Salvage(null, copies, cutAt(copies, logEnd), List.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By when the disk has every shard's rows: for ever, if it has all that the catalog rests on. */
  private static long wholeThrough(FedCatalog.Version kept, List<Salvage.Copy> copies) {
    return lacking(kept, copies).stream()
        .mapToLong(Salvage.Copy::time)
        .reduce(Times.NEVER, Math::min);
  }

  private static List<Salvage.Copy> lacking(FedCatalog.Version kept, List<Salvage.Copy> copies) {
    return copies.stream()
        .filter(copy -> copy.timed() < kept.positions().getOrDefault(copy.shard(), Long.MAX_VALUE))
        .toList();
  }

  /** The standing loads whose publication the log lacks, and that took rows after a time. */
  private static List<Load> loadsSealedAfter(long time, Catalog kept, Catalog logged) {
    Set<LoadState> known = logged.loads().stream().map(Load::state).collect(Collectors.toSet());
    return kept.loads().stream()
        .filter(load -> load.status() == Load.Status.PUBLISHED)
        .filter(load -> load.state().sealedAt() > time && !known.contains(load.state()))
        .toList();
  }

  /** A store that flushed under a later catalog can't go on without it. */
  private boolean isNeeded(Catalog kept, long proved) throws IOException {
    for (ShardPlacement shard : kept.placements()) {
      if (furthestStore(shard.shard(), kept).time() > proved) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether some shards' missing rows are just lost, under the recovery's gap. No change since the
   * log may rest on them, but for a load that can be reverted, since no purge has passed it. A
   * model's file or a baseline may go too: it is read by its digest, and can be stored again.
   */
  private static boolean isSafe(
      Catalog kept, Catalog logged, List<Load> partial, List<Salvage.Copy> lacking) {
    long purged = kept.purges().latest().lastInstantIn(kept);
    Set<String> newPages = annexPagesOf(kept);
    newPages.removeAll(annexPagesOf(logged));
    Set<Integer> withNewPages =
        newPages.stream()
            .map(page -> kept.shardMap().shardOf(EntityKey.of(page)))
            .collect(Collectors.toSet());
    return partial.stream().allMatch(load -> load.state().publishedAt() > purged)
        && lacking.stream()
            .map(Salvage.Copy::shard)
            .noneMatch(shard -> withNewPages.contains(shard) || wasSplitSince(logged, kept, shard));
  }

  /** Whether a split has come further for the shard or for its parent. */
  private static boolean wasSplitSince(Catalog logged, Catalog kept, int shard) {
    return IntStream.of(shard, kept.shardMap().parentOf(shard))
        .anyMatch(one -> stepsOf(one, kept.splits()) != stepsOf(one, logged.splits()));
  }

  private static long stepsOf(int shard, Splits splits) {
    return IntStream.of(splits.begun(), splits.done(), splits.retired())
        .filter(reached -> shard < reached)
        .count();
  }

  /** Their records have left the catalog, and are rows. */
  private static Set<String> annexPagesOf(Catalog catalog) {
    Set<String> pages = new HashSet<>();
    catalog.auditLog().pages().forEach(page -> pages.add(page.digest()));
    catalog.loads().forEach(load -> Stream.ofNullable(load.annex()).forEach(pages::add));
    catalog.models().stream()
        .flatMap(model -> model.results().stream())
        .forEach(result -> Stream.ofNullable(result.annex()).forEach(pages::add));
    return pages;
  }

  /** The first instant that no store has passed. */
  private long cutAt(List<Salvage.Copy> copies, long known) {
    return 1
        + copies.stream()
            .mapToLong(Salvage.Copy::time)
            .reduce(Math.max(known, fed.fedThrough()), Math::max);
  }

  /**
   * @param flushedBy a store that was flushed later may rest on definitions that the catalog lacks
   */
  private List<Salvage.Copy> copiesBy(Catalog catalog, long proved, long flushedBy)
      throws IOException {
    List<Salvage.Copy> copies = new ArrayList<>();
    for (ShardPlacement shard : catalog.placements()) {
      Progress flushed = furthestStore(shard.shard(), catalog);
      if (flushed.time() <= flushedBy
          && shard.epochs().stream()
              .noneMatch(epoch -> epoch.undoes(flushed.position(), flushed.time()))) {
        copies.add(
            Futures.await(
                host.inspect(
                    replicas ->
                        replicas.held(
                            catalog,
                            shard.shard(),
                            flushed,
                            proved,
                            payload ->
                                PackedEntry.writesOf(payload).stream()
                                    .allMatch(write -> fits(ShardWrite.decode(write), catalog))))));
      }
    }
    return copies;
  }

  /** The next definitions get the ids of any tables and fields that the catalog lacks. */
  private static boolean fits(ShardWrite write, Catalog catalog) {
    return write.riders().stream().allMatch(rider -> rider.tableId() < catalog.nextTableId())
        && (write.tableId() < TableSchema.FIRST_USER_ID
            || (catalog.findTable(write.tableId()) instanceof Table table
                && write.rows().fieldCount() <= table.schema().fields().size()));
  }

  /** A child may have yet to take its parent's. */
  private Progress furthestStore(int shard, Catalog catalog) throws IOException {
    Progress furthest = flushed(shard);
    for (int ancestor : catalog.shardMap().ancestorsOf(shard)) {
      Progress inherited = flushed(ancestor);
      furthest = inherited.position() > furthest.position() ? inherited : furthest;
    }
    return furthest;
  }

  private Progress flushed(int shard) throws IOException {
    Path folder = DataPlace.SHARDS.in(dataFolder).resolve(String.valueOf(shard));
    if (Files.notExists(folder)) {
      return Progress.START;
    }
    try (Stream<Path> generations = Files.list(folder)) {
      Path newest =
          generations
              .filter(path -> path.getFileName().toString().matches("\\d{1,9}"))
              .max(Comparator.comparingInt(path -> Integer.parseInt(path.getFileName().toString())))
              .orElse(null);
      return newest == null ? Progress.START : Folder.flushedIn(newest);
    } catch (CorruptStoreException e) {
      return Progress.START;
    }
  }
}
