package dev.furrow.local;

import java.util.List;
import java.util.stream.Stream;

/**
 * Library code that hundreds of methods call. Copied into each, it would be optimized as often, for
 * the types and branches of all its other callers, and thrown away with the caller whenever any of
 * them did something new. A call costs less. See journal/pauses.md.
 */
final class SharedCode {
  private static final List<String> METHODS =
      List.of(
          "com.github.benmanes.caffeine.cache.BoundedLocalCache::after*",
          "io.netty.util.concurrent.SingleThreadEventExecutor::execute0",
          "java.lang.AbstractStringBuilder::append",
          "java.lang.ScopedValue::findBinding",
          "java.lang.String::hashCode",
          "java.lang.foreign.MemorySegment::copy",
          "java.nio.ByteBuffer::putBuffer",
          "java.security.MessageDigest::digest",
          "java.util.AbstractCollection::addAll",
          "java.util.BitSet::valueOf",
          "java.util.HashMap$HashIterator::<init>",
          "java.util.HashMap::forEach",
          "java.util.HashMap::getNode",
          "java.util.HashMap::putMapEntries",
          "java.util.HashMap::putVal",
          "java.util.HashSet::<init>",
          "java.util.ImmutableCollections*::probe",
          "java.util.ImmutableCollections::listCopy",
          "java.util.LinkedHashMap::get",
          "java.util.concurrent.CompletableFuture$*::claim",
          "java.util.concurrent.CompletableFuture$*::tryFire",
          "java.util.concurrent.CompletableFuture::*Stage",
          "java.util.concurrent.CompletableFuture::complete*",
          "java.util.concurrent.CompletableFuture::postComplete",
          "java.util.concurrent.CompletableFuture::unipush",
          "java.util.concurrent.ConcurrentLinkedQueue::first",
          "java.util.concurrent.ConcurrentLinkedQueue::offer",
          "java.util.concurrent.ConcurrentLinkedQueue::poll",
          "java.util.concurrent.ConcurrentSkipListMap::do*",
          "java.util.concurrent.ScheduledThreadPoolExecutor::schedule",
          "java.util.concurrent.ThreadPoolExecutor::execute",
          "java.util.concurrent.locks.AbstractQueued*::release*",
          "java.util.concurrent.locks.AbstractQueuedSynchronizer::signalNext",
          "java.util.concurrent.locks.LockSupport::*park*",
          "java.util.concurrent.locks.ReentrantLock::*lock",
          "java.util.stream.AbstractPipeline::copyInto*",
          "java.util.stream.AbstractPipeline::evaluate*",
          "java.util.stream.ReferencePipeline::collect",
          "java.util.stream.StreamSpliterators$AbstractWrappingSpliterator::doAdvance",
          "org.apache.kafka.clients.consumer.internals.SubscriptionState::assignedState*",
          "org.apache.kafka.common.TopicPartition::hashCode",
          "org.apache.kafka.common.metrics.Sensor::record*");

  private SharedCode() {}

  static Stream<String> compiledOnce() {
    return METHODS.stream().map(method -> "-XX:CompileCommand=dontinline," + method);
  }
}
