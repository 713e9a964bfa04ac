package dev.furrow.server.serving;

import dev.furrow.net.Edges;
import dev.furrow.store.bytes.DirectReads;
import dev.furrow.store.bytes.ExtentCache;
import dev.furrow.store.bytes.LocalFile;
import dev.furrow.store.engine.Reader;
import dev.furrow.store.read.Fetch;
import dev.furrow.store.read.Fetcher;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Direct reads for the loops that score, once the node's files have outgrown its memory. */
final class LoopFetchers {
  private final @Nullable ExtentCache cache;
  private final ThreadLocal<@Nullable Fetcher> fetchers;
  private final Set<Executor> tried = ConcurrentHashMap.newKeySet();
  private volatile @Nullable EventLoopGroup loops;

  LoopFetchers(MeterRegistry metrics) {
    fetchers = new ThreadLocal<>();
    long bytes = Long.getLong("furrow.cacheBytes", 0);
    cache =
        DirectReads.ARE_SUPPORTED && bytes >= ExtentCache.LEAST_BYTES
            ? new ExtentCache(bytes)
            : null;
    Gauge.builder("furrow.cache.bytes", this::cachedBytes).register(metrics);
  }

  @Nullable ExtentCache cache() {
    return cache;
  }

  /** Gives a reader that serves requests the use of the cache. */
  Reader caching(Reader reader) {
    return cache == null ? reader : reader.caching(cache.small(), cache::isNeeded);
  }

  private long cachedBytes() {
    return LocalFile.copiedBytes() + (cache == null ? 0 : cache.usedBytes());
  }

  /** Gives this thread a fetcher, if it is an event loop and needs one. */
  void adoptThread() {
    if (cache != null
        && cache.isNeeded()
        && Edges.currentLoop() instanceof IoEventLoop loop
        && !tried.contains(loop)
        && tried.add(loop)) {
      fetchers.set(open(loop, cache));
    }
  }

  private @Nullable Fetcher open(IoEventLoop loop, ExtentCache shared) {
    DirectReads reads = DirectReads.open();
    if (reads == null) {
      LoggerFactory.getLogger(LoopFetchers.class)
          .warn("The kernel refused asynchronous reads, so scores from disk will cost more");
      return null;
    }
    Edges.watch(loop, reads.signal(), reads::reap, reads::close);
    loops = loop.parent();
    return new Fetcher(reads, shared, loop);
  }

  /** Null if this request must use the page cache. */
  @Nullable Fetch lend() {
    Fetcher fetcher = cache != null && cache.isNeeded() ? fetchers.get() : null;
    return fetcher == null ? null : fetcher.lend();
  }

  void noteNeed() {
    if (fetchers.get() instanceof Fetcher fetcher) {
      fetcher.noteNeed();
    }
  }

  /** One of the loops that score, once they have fetchers. */
  @Nullable EventLoop anyLoop() {
    return loops instanceof EventLoopGroup group ? group.next() : null;
  }
}
