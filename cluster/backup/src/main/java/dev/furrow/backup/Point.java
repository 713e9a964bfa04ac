package dev.furrow.backup;

import dev.furrow.core.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the archive has gained since the point before.
 *
 * @param after that point's time, or 0
 * @param through the newest instant that this or an earlier point can restore, or 0
 * @param registrySince the rulings have no hole from then on
 * @param rulings those that did more than cut
 * @param witness names a committed entry of about this time. Releases before 0.7.0 neither write
 *     nor heed it.
 */
record Point(
    Id id,
    long after,
    long through,
    long registrySince,
    List<byte[]> rulings,
    List<ArchivedProgress> tracks,
    List<Stretch> stretches,
    @Nullable String witness) {
  record Id(Chapter chapter, long time) {}

  static Point following(
      @Nullable Point last,
      Id id,
      long registrySince,
      List<byte[]> rulings,
      List<ArchivedProgress> tracks,
      List<Stretch> stretches,
      @Nullable String witness) {
    long through = last == null ? 0 : last.through;
    long reached = tracks.stream().mapToLong(ArchivedProgress::time).reduce(id.time, Math::min);
    if (since(registrySince, tracks) <= reached) {
      through = Math.max(through, reached);
    }
    return new Point(
        id,
        last == null ? 0 : last.time(),
        through,
        registrySince,
        rulings,
        tracks,
        stretches,
        witness);
  }

  long time() {
    return id.time;
  }

  /** The instants that this point has made restorable are no earlier. */
  long since() {
    return since(registrySince, tracks);
  }

  private static long since(long registrySince, List<ArchivedProgress> tracks) {
    return tracks.stream()
        .mapToLong(track -> track.base() == null ? Times.NEVER : track.since())
        .reduce(registrySince, Math::max);
  }
}
