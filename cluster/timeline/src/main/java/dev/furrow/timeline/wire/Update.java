package dev.furrow.timeline.wire;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.core.Bytes;
import dev.furrow.timeline.placement.Symptom;
import dev.furrow.timeline.recovery.LogPosition;
import dev.furrow.timeline.recovery.Membership;
import dev.furrow.timeline.recovery.Voter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's share of the entries after {@code after}, through {@code through}.
 *
 * @param processId the process that it is for
 * @param restarts the count in the heartbeat that began this run of updates
 * @param first whether it begins the run, and so needs no update before it
 * @param image the whole catalog before {@code changes}, if the node is too far behind for those
 *     alone
 * @param base in place of a large image, the one that the node's heartbeat named
 * @param roll null if it is the same as in the update before
 * @param at where {@code through} is in the log
 */
public record Update(
    long processId,
    int restarts,
    boolean first,
    long after,
    Bookmark through,
    byte @Nullable [] image,
    @Nullable Bookmark base,
    List<EntryChanges> changes,
    List<Cut> cuts,
    Map<Integer, Long> positions,
    @Nullable Proof proof,
    @Nullable Roll roll,
    LogPosition at) {

  /**
   * What the leader knows of the nodes that the log does not say.
   *
   * @param voters with any that is about to be one
   * @param committed null until this leader has seen a membership committed
   * @param slow why each such node is; release 0.5.0 neither reads nor sends this
   * @param cold those that are to be asked last while they warm up; the same holds for this
   */
  public record Roll(
      List<String> dead,
      List<Voter> voters,
      @Nullable Membership committed,
      Map<String, Symptom> slow,
      List<String> cold) {
    public static final Roll EMPTY = new Roll(List.of(), List.of(), null, Map.of(), List.of());

    public Roll {
      slow = Objects.requireNonNullElse(slow, Map.of());
      cold = Objects.requireNonNullElse(cold, List.of());
    }
  }

  /** What one entry changed in the catalog, encoded once for all nodes. */
  public record EntryChanges(long time, byte[] encoded) {}

  /** The entry at {@code time} was proposed after the leader received {@code nonce}. */
  public record Proof(long nonce, long time) {}

  public byte[] encode() {
    Bytes.Writer out = new Bytes.Writer(128).int8(Messages.VERSION);
    out.int64(processId).varint(restarts).int8(first ? 1 : 0).int64(after);
    through.writeTo(out);
    optional(out, image, out::sized);
    optional(out, base, entry -> entry.writeTo(out));
    each(out, changes, entry -> out.int64(entry.time()).sized(entry.encoded()));
    each(
        out,
        cuts,
        cut -> out.varint(cut.shard()).varint(cut.from()).varint(cut.to()).int64(cut.time()));
    each(out, positions.entrySet(), shard -> out.varint(shard.getKey()).varint(shard.getValue()));
    optional(out, proof, echo -> out.int64(echo.nonce()).int64(echo.time()));
    optional(out, roll, value -> out.sized(Messages.encode(value)));
    return out.varint(at.term()).varint(at.index()).toArray();
  }

  public static Update decode(byte[] bytes) {
    Bytes.Reader in = new Bytes.Reader(bytes).expectVersion(Messages.VERSION, "a feed update");
    return new Update(
        in.int64(),
        in.count(),
        in.int8() == 1,
        in.int64(),
        Bookmark.read(in),
        in.int8() == 1 ? in.sized() : null,
        in.int8() == 1 ? Bookmark.read(in) : null,
        list(in, () -> new EntryChanges(in.int64(), in.sized())),
        list(in, () -> new Cut(in.count(), in.varint(), in.varint(), in.int64())),
        readPositions(in),
        in.int8() == 1 ? new Proof(in.int64(), in.int64()) : null,
        in.int8() == 1 ? Messages.decode(in.sized(), Roll.class) : null,
        new LogPosition(in.varint(), in.varint()));
  }

  private static Map<Integer, Long> readPositions(Bytes.Reader in) {
    Map<Integer, Long> positions = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      positions.put(in.count(), in.varint());
    }
    return positions;
  }

  private static <T> void optional(Bytes.Writer out, @Nullable T value, Consumer<T> write) {
    out.int8(value == null ? 0 : 1);
    if (value != null) {
      write.accept(value);
    }
  }

  private static <T> void each(Bytes.Writer out, Collection<T> values, Consumer<T> write) {
    out.varint(values.size());
    values.forEach(write);
  }

  private static <T> List<T> list(Bytes.Reader in, Supplier<T> read) {
    List<T> values = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      values.add(read.get());
    }
    return values;
  }
}
