package dev.furrow.store;

import dev.furrow.core.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * How far a store is purged. Purges are known by their instants. Two copies have the same rows if
 * their marks are equal and {@linkplain #isSettled settled}.
 *
 * @param horizons by table, the event time before which their rows may differ even so
 */
public record PurgeMark(long begun, long ended, Map<Integer, Long> horizons) {
  public static final PurgeMark NONE = new PurgeMark(0, 0, Map.of());

  public static PurgeMark read(Bytes.Reader in) {
    long begun = in.varint();
    long ended = in.varint();
    Map<Integer, Long> horizons = new HashMap<>();
    for (int left = in.count(); left > 0; left--) {
      horizons.put(in.int32(), in.int64());
    }
    return new PurgeMark(begun, ended, horizons);
  }

  public void write(Bytes.Writer out) {
    out.varint(begun).varint(ended).varint(horizons.size());
    new TreeMap<>(horizons).forEach((tableId, horizon) -> out.int32(tableId).int64(horizon));
  }

  public boolean isSettled() {
    return begun == ended;
  }
}
