package dev.furrow.replication.node;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.RepeatedImages;
import dev.furrow.catalog.shards.TimelineUpdate;
import dev.furrow.core.Bytes;
import dev.furrow.core.DataPlace;
import dev.furrow.replication.wal.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the newest catalog that a node was fed on its disk, since its stores rest on that and its
 * registry log may be behind. Only a cluster that could go on from this disk alone needs it.
 */
public final class FedCatalog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FedCatalog.class);
  private static final int FORMAT = 1;

  /** Unless a store waits for one, writes are kept to a megabyte a second. */
  private static final long REST_NANOS_PER_BYTE = 1_000;

  /**
   * @param time of the update that brought the catalog
   * @param reign the first entry's time of the leader that made that update
   * @param positions of the node's shards at that time
   */
  record Version(Catalog catalog, long time, long reign, Map<Integer, Long> positions) {}

  private final Path file;
  private final RepeatedImages images = new RepeatedImages();
  private final Map<Integer, Long> positions = new HashMap<>();
  private final ScheduledThreadPoolExecutor writer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("fed-catalog").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private volatile @Nullable Version newest;
  private volatile long fedThrough;
  private volatile long restsUntil = System.nanoTime();
  private @Nullable Version written;

  public FedCatalog(Path dataFolder) {
    file = DataPlace.FED_CATALOG.in(dataFolder);
    writer.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  static boolean isKeptBy(Catalog catalog) {
    return catalog.created() && catalog.nodes().size() <= 3;
  }

  /** Call in order, and before the shards get the update. */
  @SuppressWarnings("ReferenceEquality") // Most updates carry the very same catalog.
  public void onUpdate(TimelineUpdate update, long reign) {
    positions.putAll(update.positions());
    update.cuts().forEach(cut -> positions.merge(cut.shard(), cut.to(), Math::max));
    fedThrough = update.time();
    Version known = newest;
    if (known == null || known.catalog != update.catalog()) {
      newest = new Version(update.catalog(), update.time(), reign, Map.copyOf(positions));
      var _ = writer.schedule(this::keep, restsUntil - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  long fedThrough() {
    return fedThrough;
  }

  /** Returns once the disk has it. A store calls this before it changes its manifest. */
  @SuppressWarnings("ReferenceEquality")
  public synchronized void keep() {
    Version due = newest;
    if (due == null || due == written) {
      return;
    }
    try {
      // A lone node is fed by its own log.
      if (isKeptBy(due.catalog) && due.catalog.nodes().size() > 1) {
        write(due);
      } else {
        Files.deleteIfExists(file);
      }
      written = due;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(Version version) throws IOException {
    Bytes.Writer out = new Bytes.Writer().int8(FORMAT).int64(version.time).int64(version.reign);
    out.varint(version.positions.size());
    version.positions.forEach((shard, position) -> out.varint(shard).varint(position));
    byte[] body = out.sized(images.encode(version.catalog)).toArray();
    restsUntil = System.nanoTime() + REST_NANOS_PER_BYTE * body.length;
    Path next = file.resolveSibling(file.getFileName() + ".next");
    Files.write(next, new Bytes.Writer().int32(Bytes.checksum(body)).toArray());
    Files.write(next, body, StandardOpenOption.APPEND);
    try (FileChannel channel = FileChannel.open(next, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
    Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
    Disk.syncFolder(file.resolveSibling("."));
  }

  /** This process's, or else what an earlier one left. */
  @Nullable Version find() throws IOException {
    if (newest instanceof Version own) {
      return own;
    }
    if (Files.notExists(file)) {
      return null;
    }
    byte[] bytes = Files.readAllBytes(file);
    byte[] body = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
    if (body.length == 0 || new Bytes.Reader(bytes).int32() != Bytes.checksum(body)) {
      LOG.warn("{} is damaged and counts as lost", file);
      return null;
    }
    Bytes.Reader in = new Bytes.Reader(body).expectVersion(FORMAT, "a node's newest catalog");
    long time = in.int64();
    long reign = in.int64();
    Map<Integer, Long> reached = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      reached.put(in.count(), in.varint());
    }
    return new Version(Catalog.decode(in.sized()), time, reign, reached);
  }

  @Override
  public void close() {
    writer.close();
    keep();
  }
}
