package dev.furrow.store.segment;

import dev.furrow.core.EntityKey;
import dev.furrow.store.RowComparison.Print;
import dev.furrow.store.block.BlockSet;
import dev.furrow.store.block.Part;
import dev.furrow.store.bytes.Buffer;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one flush or merge wrote: entities in hash order, cut into files. No hash is in two files,
 * so a read probes one, however large the run is.
 */
public final class Run implements Part {
  private final RunInfo info;
  private final List<SegmentFile> files;

  // Copies of what the descriptions say, where every read finds them without a cache miss.
  private final SegmentFile first;
  private final long[] laterFilesFrom;
  private final long minTime;
  private final long maxTime;
  private final long minAccepted;
  private final long maxAccepted;
  private final long[] loadIds;
  private final boolean isArchived;

  private final @Nullable Print print;

  private volatile @Nullable Long rowDigest;

  /**
   * @param files in hash order
   */
  public Run(List<SegmentFile> files) {
    this(files, List.of());
  }

  /**
   * @param sources the parts whose rows it has, or none if they are not known
   */
  public Run(List<SegmentFile> files, List<? extends Part> sources) {
    print = printOf(files, sources);
    this.files = List.copyOf(files);
    info = RunInfo.of(files.stream().map(SegmentFile::info).toList());
    first = files.getFirst();
    laterFilesFrom = files.stream().skip(1).mapToLong(file -> file.info().hashes().min()).toArray();
    isArchived = info.isArchived();
    minTime = info.times().min();
    maxTime = info.times().max();
    minAccepted = info.accepted().min();
    maxAccepted = info.accepted().max();
    loadIds = info.loadIds().stream().mapToLong(Long::longValue).toArray();
  }

  private static @Nullable Print printOf(List<SegmentFile> files, List<? extends Part> sources) {
    long hash = 0;
    for (SegmentFile file : files) {
      if (file.info().sha256().isEmpty()) {
        return null;
      }
      hash += Long.parseUnsignedLong(file.info().sha256(), 0, 16, 16);
    }
    long origin = 0;
    for (Part source : sources) {
      if (!(source instanceof Run run && run.print instanceof Print known)) {
        return new Print(hash, hash);
      }
      origin += known.origin();
    }
    return new Print(hash, sources.isEmpty() ? hash : origin);
  }

  /** Null if its files are from before release 0.4.0, and so have no SHA-256. */
  public @Nullable Print print() {
    return print;
  }

  public RunInfo info() {
    return info;
  }

  /** Remembers the digest of all its rows. A scrub finds any change to the files themselves. */
  public long rowDigest(LongSupplier reader) {
    long digest = rowDigest instanceof Long known ? known : reader.getAsLong();
    rowDigest = digest;
    return digest;
  }

  @Override
  public boolean isArchived() {
    return isArchived;
  }

  public List<SegmentFile> files() {
    return files;
  }

  /** The only file that may have entities with this hash. */
  public SegmentFile fileOf(long hash) {
    int file = HashCuts.fileOf(laterFilesFrom, hash);
    return file == 0 ? first : files.get(file);
  }

  @Override
  public boolean retain() {
    for (int i = 0; i < files.size(); i++) {
      if (!files.get(i).retain()) {
        files.subList(0, i).forEach(SegmentFile::release);
        return false;
      }
    }
    return true;
  }

  @Override
  public void release() {
    files.forEach(SegmentFile::release);
  }

  @Override
  public void find(EntityKey entity, BlockSet blocks) {
    fileOf(entity.hash()).find(entity, blocks);
  }

  @Override
  public void findKeys(long hash, Collection<EntityKey> keys) {
    fileOf(hash).findKeys(hash, keys);
  }

  @Override
  public Cursor cursor() {
    return files.size() == 1 ? first.cursor() : new FileAfterFile(files.iterator());
  }

  @Override
  public long minTime() {
    return minTime;
  }

  @Override
  public long maxTime() {
    return maxTime;
  }

  @Override
  public long minAccepted() {
    return minAccepted;
  }

  @Override
  public long maxAccepted() {
    return maxAccepted;
  }

  @Override
  public long rows() {
    return info.rows();
  }

  @Override
  public int width() {
    return first.info().width();
  }

  @Override
  public long[] loadIds() {
    return loadIds;
  }

  private static final class FileAfterFile implements Cursor {
    private final Iterator<SegmentFile> rest;
    private Cursor current;
    private boolean skipsBodies;
    private boolean usesPageCache;
    private long leastHash;

    FileAfterFile(Iterator<SegmentFile> files) {
      rest = files;
      current = files.next().cursor();
    }

    @Override
    public boolean next() {
      while (!current.next()) {
        if (!rest.hasNext()) {
          return false;
        }
        current = rest.next().cursor();
        if (leastHash != 0) {
          current.skipTowards(leastHash);
        }
        if (skipsBodies) {
          current.skipBodies();
        }
        if (usesPageCache) {
          current.usePageCache();
        }
      }
      return true;
    }

    @Override
    public void skipBodies() {
      skipsBodies = true;
      current.skipBodies();
    }

    @Override
    public void skipTowards(long hash) {
      leastHash = hash;
      current.skipTowards(hash);
    }

    @Override
    public void usePageCache() {
      usesPageCache = true;
      current.usePageCache();
    }

    @Override
    public long hash() {
      return current.hash();
    }

    @Override
    public Buffer key() {
      return current.key();
    }

    @Override
    public void addBlocks(BlockSet blocks) {
      current.addBlocks(blocks);
    }
  }
}
