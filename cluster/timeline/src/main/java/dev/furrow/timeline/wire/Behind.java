package dev.furrow.timeline.wire;

/**
 * Tells a node that it can be fed only once it has a newer catalog to start from.
 *
 * @param offered the base that its heartbeat named, which will not do
 * @param earliest the time from which one will
 */
public record Behind(long processId, Bookmark offered, long earliest) {}
