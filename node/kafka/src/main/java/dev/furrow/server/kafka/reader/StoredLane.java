package dev.furrow.server.kafka.reader;

/** What a shard holds of one partition. See {@link dev.furrow.core.rows.LaneMark}. */
record StoredLane(long offset, long lineage, long watermark, long print) {}
