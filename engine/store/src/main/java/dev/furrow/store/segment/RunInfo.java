package dev.furrow.store.segment;

import dev.furrow.core.LoadState;
import dev.furrow.store.segment.SegmentInfo.Bounds;
import java.util.List;

/** The sum of what the manifest says of one run's files. */
public record RunInfo(
    long id,
    int format,
    long bytes,
    long rows,
    Bounds times,
    Bounds accepted,
    List<Long> loadIds,
    boolean isArchived) {

  public static RunInfo of(List<SegmentInfo> files) {
    SegmentInfo first = files.getFirst();
    return new RunInfo(
        first.run(),
        first.format(),
        files.stream().mapToLong(SegmentInfo::bytes).sum(),
        files.stream().mapToLong(SegmentInfo::rows).sum(),
        files.stream().map(SegmentInfo::times).reduce(first.times(), Bounds::union),
        first.accepted(),
        files.stream().flatMap(file -> file.loadIds().stream()).distinct().sorted().toList(),
        first.isArchived());
  }

  public static long bytes(List<RunInfo> runs) {
    return runs.stream().mapToLong(RunInfo::bytes).sum();
  }

  public boolean isStreamed() {
    return loadIds.getFirst() == LoadState.STREAMED;
  }

  public boolean hasOldFormat() {
    return format < SegmentFile.FORMAT;
  }
}
