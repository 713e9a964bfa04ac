package dev.furrow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.catalog.Sha256;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.Field;
import dev.furrow.core.FieldType;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Futures;
import dev.furrow.core.TimeRange;
import dev.furrow.core.rows.Row;
import dev.furrow.core.rows.RowBatch;
import dev.furrow.core.rows.ShardWrite;
import dev.furrow.core.rows.TableSchema;
import dev.furrow.replication.Shards;
import dev.furrow.server.scheduling.FairPool;
import dev.furrow.store.RowVersion;
import dev.furrow.store.ShardStore;
import dev.furrow.store.Sight;
import dev.furrow.timeline.Timeline;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import tools.jackson.core.util.ByteArrayBuilder;

/** Files, kept by digest as rows of a system table, and so replicated and backed up as any. */
public final class Blobs {
  private static final int CHUNK_BYTES = 24 << 10;
  private static final int WRITE_BYTES = 2 << 20;

  /** Where a file is, and from when. */
  public record Stored(int shard, long acceptedAt) {}

  private final TableSchema table;
  private final String kind;
  private final Timeline timeline;
  private final Shards shards;
  private final ShardCall<byte[], byte[]> fetch;

  /**
   * @param kind what one file is called
   */
  public Blobs(
      int tableId,
      String kind,
      Timeline timeline,
      Shards shards,
      ShardCalls calls,
      ShardCalls.Pace pace,
      FairPool threads) {
    table =
        TableSchema.source(
            tableId, "(" + kind + "s)", "digest", List.of(new Field("base64", FieldType.STRING)));
    this.kind = kind;
    this.timeline = timeline;
    this.shards = shards;
    fetch =
        calls.cancellable(
            kind,
            pace,
            (_, store, digest, ticket) -> threads.run(ticket, () -> assemble(store, digest)));
  }

  /** Returns once every chunk is synced. Storing the same file again is harmless. */
  public Stored store(byte[] file) {
    EntityKey key = EntityKey.of(Sha256.hex(file));
    int shard = timeline.shardMap().shardOf(key);
    long acceptedAt = 0;
    RowBatch.Builder rows = RowBatch.builder(table);
    Row row = new Row(1);
    for (int from = 0; from < file.length; from += CHUNK_BYTES) {
      int to = Math.min(file.length, from + CHUNK_BYTES);
      String chunk = Base64.getEncoder().encodeToString(Arrays.copyOfRange(file, from, to));
      rows.add(row.clear().entity(key).time(0).id(from).setString(0, chunk));
      if (rows.bytes() >= WRITE_BYTES || to == file.length) {
        ShardWrite write = ShardWrite.streamed(table.id(), rows.build(), List.of());
        acceptedAt = Futures.await(shards.write(shard, write)).acceptedAt();
        rows = RowBatch.builder(table);
      }
    }
    return new Stored(shard, acceptedAt);
  }

  int shardOf(String digest) {
    return timeline.shardMap().shardOf(EntityKey.of(digest));
  }

  /** The file with this digest, which was stored before {@code time}. */
  public byte[] read(String digest, long time) {
    byte[] file = Futures.await(fetch.on(EntityKey.of(digest), time, digest.getBytes(UTF_8)));
    if (!Sha256.hex(file).equals(digest)) {
      throw new FurrowException(
          ErrorCode.INTERNAL,
          "%s %s does not match its digest. If a recovery lost it, register the model or run its gate again"
              .formatted(kind, digest));
    }
    return file;
  }

  private byte[] assemble(ShardStore store, byte[] digest) {
    ByteArrayBuilder file = new ByteArrayBuilder();
    store.history(
        table.id(),
        EntityKey.ofCanonical(digest),
        TimeRange.ALL,
        Sight.at(store.readableAt(), timeline.catalog()::loadStates),
        row -> {
          if (row.standing() == RowVersion.Standing.CURRENT
              && row.value(0) instanceof String chunk) {
            file.write(Base64.getDecoder().decode(chunk));
          }
          return true;
        });
    return file.toByteArray();
  }
}
