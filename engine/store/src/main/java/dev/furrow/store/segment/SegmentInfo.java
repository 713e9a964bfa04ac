package dev.furrow.store.segment;

import dev.furrow.core.Bytes;
import dev.furrow.core.HashRange;
import dev.furrow.store.FileSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the manifest says of one file. It is enough to plan compaction, and to tell whether a read
 * needs the file.
 *
 * @param uid from its table and bytes, or random in a file from before release 0.4.0
 * @param run shared by the files of one sorted run
 * @param location the file's name in the store's folder
 * @param checksum the CRC-32C of the whole file, or {@link #NO_CHECKSUM}
 * @param hashes unsigned
 * @param accepted of the whole run
 * @param loadIds in order, with 0 for the stream
 * @param entities only an estimate, for a file from another copy or a manifest of version 1
 * @param sha256 of the whole file, in hexadecimal; empty for one from before release 0.4.0
 * @param archived null unless the file is only in the archive
 */
public record SegmentInfo(
    int tableId,
    long uid,
    long run,
    String location,
    int format,
    long bytes,
    long checksum,
    Bounds hashes,
    Bounds times,
    Bounds accepted,
    List<Long> loadIds,
    int width,
    long rows,
    long entities,
    String sha256,
    @Nullable Archived archived) {
  /** A manifest of version 1 has none. */
  public static final long NO_CHECKSUM = -1;

  /**
   * What is known of a file that only the archive has.
   *
   * @param shard the hashes of the shard that archived it
   * @param rowDigests one for each shard that this may split into, so that no audit reads the file
   * @param sidecar the one that went with it
   * @param firstUid its uid when it left the node. A purge changes the file, but not this.
   */
  public record Archived(
      HashRange shard, long[] rowDigests, FileSet.@Nullable File sidecar, long firstUid) {
    public static final int PARTS = 16;

    /** Null for a shard that has split further than that. */
    public @Nullable Long rowDigestOf(HashRange hashes) {
      long sum = 0;
      List<HashRange> parts = shard.split(PARTS);
      for (int i = 0; i < PARTS; i++) {
        HashRange part = parts.get(i);
        if (hashes.contains(part.first()) && hashes.contains(part.last())) {
          sum += rowDigests[i];
        } else if (part.contains(hashes.first())) {
          return null;
        }
      }
      return sum;
    }
  }

  /** Both ends are included. */
  public record Bounds(long min, long max) {
    public Bounds union(Bounds other) {
      return new Bounds(Math.min(min, other.min), Math.max(max, other.max));
    }

    private static Bounds read(Bytes.Reader in) {
      return new Bounds(in.int64(), in.int64());
    }
  }

  public SegmentInfo withSha256(String digest) {
    return new SegmentInfo(
        tableId, uid, run, location, format, bytes, checksum, hashes, times, accepted, loadIds,
        width, rows, entities, digest, archived);
  }

  public SegmentInfo with(@Nullable Archived state) {
    return new SegmentInfo(
        tableId, uid, run, location, format, bytes, checksum, hashes, times, accepted, loadIds,
        width, rows, entities, sha256, state);
  }

  public SegmentInfo inRun(long id) {
    return new SegmentInfo(
        tableId, uid, id, location, format, bytes, checksum, hashes, times, accepted, loadIds,
        width, rows, entities, sha256, archived);
  }

  /** The name by which {@link CarriedRows} know it. */
  long carriedUid() {
    return archived == null ? uid : archived.firstUid();
  }

  public boolean isArchived() {
    return archived != null;
  }

  public FileSet.File file() {
    return new FileSet.File(sha256, bytes);
  }

  /** What the archive must keep for it. */
  public Stream<FileSet.File> archivedFiles() {
    return archived == null
        ? Stream.empty()
        : Stream.concat(Stream.of(file()), Stream.ofNullable(archived.sidecar()));
  }

  /** Without its SHA-256, or whether it is archived. */
  public void write(Bytes.Writer out) {
    out.int32(tableId).int64(uid).int64(run).string(location);
    out.varint(format).varint(bytes).int64(checksum);
    List.of(hashes, times, accepted).forEach(bounds -> out.int64(bounds.min).int64(bounds.max));
    out.varint(loadIds.size());
    loadIds.forEach(out::varint);
    out.varint(width).varint(rows).varint(entities);
  }

  public static SegmentInfo read(Bytes.Reader in) {
    return new SegmentInfo(
        in.int32(),
        in.int64(),
        in.int64(),
        in.string(),
        in.count(),
        in.varint(),
        in.int64(),
        Bounds.read(in),
        Bounds.read(in),
        Bounds.read(in),
        readLoadIds(in),
        in.count(),
        in.varint(),
        in.varint(),
        "",
        null);
  }

  private static List<Long> readLoadIds(Bytes.Reader in) {
    List<Long> ids = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      ids.add(in.varint());
    }
    return List.copyOf(ids);
  }
}
