package dev.furrow.catalog;

import dev.furrow.core.Bytes;
import dev.furrow.core.Level;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes one catalog after another for {@link Catalog#decode}, and does no work twice. From level
 * 6 on the result is a series of {@link Image}s, each of one kind of change. Most changes leave the
 * definitions and models alone, whose bytes are then used again. Not thread-safe.
 */
public final class RepeatedImages {
  static final int FORMAT = 3;

  private enum Kind {
    TABLES,
    VIEWS,
    LOADS,
    MODELS,
    AUDIT,
    OTHERS;

    static Kind of(Change change) {
      return switch (change) {
        case Change.PutTable _ -> TABLES;
        case Change.PutView _ -> VIEWS;
        case Change.PutLoad _ -> LOADS;
        case Change.AddModelVersion _,
            Change.AddAliasMove _,
            Change.AddGateResult _,
            Change.AddOverride _ ->
            MODELS;
        case Change.AddAudit _ -> AUDIT;
        default -> OTHERS;
      };
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Stretch(List<Change> changes, byte[] image) {}

  private List<Stretch> last = List.of();

  public byte[] encode(Catalog catalog) {
    if (!catalog.created() || !catalog.cluster().level().isAtLeast(Level.V0_6)) {
      return catalog.encode();
    }
    List<Change> all = catalog.asChanges();
    List<Stretch> stretches = new ArrayList<>();
    for (int from = 0, to = 1; from < all.size(); from = to++) {
      while (to < all.size() && Kind.of(all.get(to)) == Kind.of(all.get(from))) {
        to++;
      }
      stretches.add(stretchOf(List.copyOf(all.subList(from, to))));
    }
    last = stretches;
    Bytes.Writer out = new Bytes.Writer().int8(FORMAT).varint(stretches.size());
    stretches.forEach(stretch -> out.sized(stretch.image()));
    return out.toArray();
  }

  /** Catalogs share what has not changed, so comparing them looks no deeper than references. */
  private Stretch stretchOf(List<Change> changes) {
    return last.stream()
        .filter(earlier -> earlier.changes().equals(changes))
        .findFirst()
        .orElseGet(() -> new Stretch(changes, Image.encode(changes)));
  }

  static List<Change> decode(byte[] bytes) {
    Bytes.Reader in = new Bytes.Reader(bytes).expectVersion(FORMAT, "a catalog");
    List<Change> all = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      all.addAll(Image.decode(in.sized()));
    }
    return all;
  }
}
