package dev.furrow.store.manifest;

import dev.furrow.core.Bytes;
import dev.furrow.core.HashRange;
import dev.furrow.core.Json;
import dev.furrow.store.FileSet;
import dev.furrow.store.Progress;
import dev.furrow.store.PurgeProgress;
import dev.furrow.store.block.StringDictionary;
import dev.furrow.store.bytes.Buffer;
import dev.furrow.store.legacy.ManifestV1;
import dev.furrow.store.segment.CarriedRows;
import dev.furrow.store.segment.SegmentInfo;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a store is, besides the files that it describes. On disk, version 2 is a
 * checksum, a version byte, the state as JSON, the closing time, a count of {@link SegmentInfo}s,
 * and a count of {@link DictionaryFiles}. Version 3 adds the time of the last flush, a count of
 * {@link SpillFile}s, and the SHA-256 of each segment. Then come the archived segments, by their
 * places, the files of {@link CarriedRows}, and the {@link PurgeProgress}.
 *
 * @param closedAt the streamed runs accepted by this time are closed
 * @param segments those of a run together, in hash order
 * @param flushedAt every row accepted by this time is in a run
 * @param spills the tails' rows since then, in order
 */
public record Manifest(
    State state,
    long closedAt,
    List<SegmentInfo> segments,
    List<DictionaryFiles.Entry> dictionaries,
    long flushedAt,
    List<SpillFile> spills,
    List<CarriedRows.Entry> carried,
    PurgeProgress purge) {
  static final Manifest EMPTY =
      new Manifest(
          new State(Progress.START, List.of(), Map.of(), Map.of(), null), 0, List.of(), List.of());
  private static final int WITHOUT_SPILLS = 2;
  private static final int VERSION = 3;
  private static final FileSet.File NO_SIDECAR = new FileSet.File("", 0);

  /** That of a store whose rows are all in runs. */
  public Manifest(
      State state,
      long closedAt,
      List<SegmentInfo> segments,
      List<DictionaryFiles.Entry> dictionaries) {
    this(
        state,
        closedAt,
        segments,
        dictionaries,
        state.progress().time(),
        List.of(),
        List.of(),
        PurgeProgress.NONE);
  }

  /**
   * What a save or a flush changes besides the runs.
   *
   * @param endsTails whether the rows of all spills are in runs now
   */
  public record Save(
      State state,
      boolean endsTails,
      @Nullable SpillFile spill,
      Map<StringDictionary, StringDictionary.State> dictionaries) {}

  /**
   * What a save or a flush keeps along with its rows.
   *
   * @param recentWrites their ids, if any had one
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record State(
      Progress progress,
      List<StreamState> streams,
      Map<Integer, Long> hiddenRows,
      Map<Long, Long> rowsWhileSealed,
      byte @Nullable [] recentWrites) {
    /** Spelt out, since a compact constructor's class file loses what may be null. */
    public State(
        Progress progress,
        List<StreamState> streams,
        Map<Integer, Long> hiddenRows,
        Map<Long, Long> rowsWhileSealed,
        byte @Nullable [] recentWrites) {
      this.progress = progress;
      this.streams = streams;
      this.hiddenRows = hiddenRows;
      this.rowsWhileSealed = rowsWhileSealed == null ? Map.of() : rowsWhileSealed;
      this.recentWrites = recentWrites;
    }
  }

  Manifest with(Save save) {
    List<SpillFile> kept = new ArrayList<>(save.endsTails() ? List.of() : spills);
    if (save.spill() instanceof SpillFile spill) {
      kept.add(spill);
    }
    long inRunsBy = kept.isEmpty() ? save.state().progress().time() : flushedAt;
    return new Manifest(
        save.state(), closedAt, segments, dictionaries, inRunsBy, kept, carried, purge);
  }

  Manifest with(long newClosedAt, List<SegmentInfo> files, List<DictionaryFiles.Entry> texts) {
    return new Manifest(state, newClosedAt, files, texts, flushedAt, spills, carried, purge);
  }

  Manifest with(PurgeProgress mark) {
    return new Manifest(state, closedAt, segments, dictionaries, flushedAt, spills, carried, mark);
  }

  Manifest withCarried(int tableId, CarriedRows.@Nullable Entry entry) {
    Stream<CarriedRows.Entry> others = carried.stream().filter(old -> old.tableId() != tableId);
    List<CarriedRows.Entry> all = Stream.concat(others, Stream.ofNullable(entry)).toList();
    return new Manifest(state, closedAt, segments, dictionaries, flushedAt, spills, all, purge);
  }

  byte[] encode() {
    Bytes.Writer out =
        new Bytes.Writer(256 * (segments.size() + 4)).int8(VERSION).sized(Json.bytes(state));
    out.int64(closedAt).varint(segments.size());
    segments.forEach(segment -> segment.write(out));
    out.varint(dictionaries.size());
    dictionaries.forEach(file -> out.int64(file.uid()).varint(file.bytes()).int32(file.checksum()));
    out.int64(flushedAt).varint(spills.size());
    spills.forEach(spill -> out.int64(spill.uid()).varint(spill.bytes()));
    segments.forEach(segment -> out.sized(HexFormat.of().parseHex(segment.sha256())));
    writeArchived(out);
    purge.write(out);
    byte[] body = out.toArray();
    int checksum = Buffer.checksum(body, 0, body.length);
    return new Bytes.Writer().int32(checksum).raw(body, 0, body.length).toArray();
  }

  private void writeArchived(Bytes.Writer out) {
    out.varint(segments.stream().filter(SegmentInfo::isArchived).count());
    for (int i = 0; i < segments.size(); i++) {
      if (segments.get(i).archived() instanceof SegmentInfo.Archived archived) {
        FileSet.File sidecar = Objects.requireNonNullElse(archived.sidecar(), NO_SIDECAR);
        out.varint(i).int64(archived.shard().first()).int64(archived.shard().last());
        LongStream.of(archived.rowDigests()).forEach(out::varint);
        out.sized(HexFormat.of().parseHex(sidecar.sha256())).varint(sidecar.bytes());
        out.int64(archived.firstUid());
      }
    }
    out.varint(carried.size());
    carried.forEach(file -> out.int32(file.tableId()).int64(file.uid()).varint(file.bytes()));
  }

  /** Marks the archived segments, and returns the carried rows. */
  private static List<CarriedRows.Entry> readArchived(Bytes.Reader in, List<SegmentInfo> segments) {
    for (int left = in.count(); left > 0; left--) {
      int place = in.count();
      HashRange shard = new HashRange(in.int64(), in.int64());
      long[] digests = LongStream.generate(in::varint).limit(SegmentInfo.Archived.PARTS).toArray();
      var sidecar = new FileSet.File(HexFormat.of().formatHex(in.sized()), in.varint());
      var archived =
          new SegmentInfo.Archived(
              shard, digests, sidecar.equals(NO_SIDECAR) ? null : sidecar, in.int64());
      segments.set(place, segments.get(place).with(archived));
    }
    List<CarriedRows.Entry> carried = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      carried.add(new CarriedRows.Entry(in.int32(), in.int64(), in.varint()));
    }
    return carried;
  }

  /**
   * Returns null if the bytes are damaged, and throws if a newer release wrote them.
   *
   * @param folder where to find what an older version leaves out
   */
  static @Nullable Manifest decode(byte[] bytes, Folder folder) {
    Bytes.Reader in = new Bytes.Reader(ByteBuffer.wrap(bytes));
    int length = bytes.length - Integer.BYTES;
    if (length <= 0 || in.int32() != Buffer.checksum(bytes, Integer.BYTES, length)) {
      return null;
    }
    if (bytes[Integer.BYTES] == ManifestV1.VERSION) {
      return ManifestV1.read(in).describe(folder);
    }
    int version = bytes[Integer.BYTES] == WITHOUT_SPILLS ? WITHOUT_SPILLS : VERSION;
    State state = Json.read(in.expectVersion(version, "a store's manifest").sized(), State.class);
    long closedAt = in.int64();
    List<SegmentInfo> segments = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      segments.add(SegmentInfo.read(in));
    }
    List<DictionaryFiles.Entry> dictionaries = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      dictionaries.add(new DictionaryFiles.Entry(in.int64(), in.varint(), in.int32()));
    }
    if (version == WITHOUT_SPILLS) {
      return new Manifest(state, closedAt, segments, dictionaries);
    }
    long flushedAt = in.int64();
    List<SpillFile> spills = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      spills.add(new SpillFile(in.int64(), in.varint()));
    }
    for (int i = 0; i < segments.size() && in.remaining() > 0; i++) {
      segments.set(i, segments.get(i).withSha256(HexFormat.of().formatHex(in.sized())));
    }
    List<CarriedRows.Entry> carried = in.remaining() > 0 ? readArchived(in, segments) : List.of();
    PurgeProgress purge = in.remaining() > 0 ? PurgeProgress.read(in) : PurgeProgress.NONE;
    return new Manifest(state, closedAt, segments, dictionaries, flushedAt, spills, carried, purge);
  }
}
