package dev.furrow.server.admin;

import dev.furrow.net.MessageType.Lane;
import dev.furrow.net.NettyTransport;
import dev.furrow.replication.node.ShardHost;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Locale;

/** Counts what the other nodes cost this one, which should not grow with their number. */
public final class PeerMeters {
  private PeerMeters() {}

  public static void bind(MeterRegistry registry, NettyTransport transport, ShardHost shards) {
    for (Lane lane : Lane.values()) {
      FunctionCounter.builder("furrow.peer.messages", transport, all -> all.received(lane))
          .tag("lane", lane.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    FunctionCounter.builder("furrow.log.records", shards, ShardHost::loggedRecords)
        .register(registry);
  }
}
