package dev.furrow.store;

/**
 * Streams' watermarks as they stood at past acceptance times. One is exact wherever its step came
 * to lag by over a second, or has not ended. Elsewhere it may be {@code at} less a second.
 */
public interface WatermarkHistory {
  /** The least watermark among a table's lanes, or their floor if that is later. */
  long watermark(int tableId, long at);

  /** That of one lane. */
  long watermark(int tableId, int lane, long at);
}
