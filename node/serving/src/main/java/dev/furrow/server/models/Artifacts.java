package dev.furrow.server.models;

import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.Shards;
import dev.furrow.server.node.Blobs;
import dev.furrow.server.node.ShardCalls;
import dev.furrow.server.node.Workers;
import dev.furrow.timeline.Timeline;

/** Where models' files are kept. */
public final class Artifacts {
  /** Several may be on the heap at once, each twice over, while they are fetched and tried. */
  public static final int MAX_BYTES =
      (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 24);

  private Artifacts() {}

  static Blobs in(Timeline timeline, Shards shards, ShardCalls calls, Workers workers) {
    return new Blobs(
        TableSchema.ARTIFACTS_ID,
        "artifact",
        timeline,
        shards,
        calls,
        ShardCalls.Pace.BACKGROUND,
        workers.artifacts());
  }
}
