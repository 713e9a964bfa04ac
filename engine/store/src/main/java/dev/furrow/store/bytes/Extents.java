package dev.furrow.store.bytes;

import dev.furrow.core.EntityKey;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The bytes that were fetched for one request. While a thread {@linkplain #using uses} them, its
 * reads of a {@link LocalFile} look here first, and verify what they find like any other bytes.
 */
public abstract class Extents {
  public static final int MEMORY_BYTES = 384 * 1024;
  private static final ThreadLocal<@Nullable Extents> CURRENT = new ThreadLocal<>();

  final MemorySegment memory;
  private final List<EntitySpan> extents = new ArrayList<>();

  /** Other bytes, such as one block of a large entity, that the request turned out to need. */
  private final List<EntitySpan> ranges = new ArrayList<>();

  private long used;

  /**
   * @param memory {@link #MEMORY_BYTES} that start at a page
   */
  protected Extents(MemorySegment memory) {
    this.memory = memory;
  }

  public static @Nullable Extents current() {
    return CURRENT.get();
  }

  /** The extent that this thread's request has in a file, if it has one. */
  public static @Nullable EntitySpan in(ByteSource file) {
    Extents current = file instanceof LocalFile local && local.hasExtents ? current() : null;
    return current == null ? null : current.find(file);
  }

  public final <T> T using(Supplier<T> work) {
    Extents outer = CURRENT.get();
    CURRENT.set(this);
    try {
      return work.get();
    } finally {
      CURRENT.set(outer);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  public final @Nullable EntitySpan find(ByteSource file) {
    for (int i = 0; i < extents.size(); i++) {
      if (extents.get(i).file == file) {
        return extents.get(i);
      }
    }
    return null;
  }

  /** Where some bytes of a file are in {@link #memory}, or -1. */
  final long placeOf(LocalFile file, long offset, int length) {
    EntitySpan span = find(file);
    for (int i = 0; span == null || span.place < 0 || !span.covers(file, offset, length); i++) {
      if (i == ranges.size()) {
        return -1;
      }
      span = ranges.get(i);
    }
    return span.place + offset - span.start;
  }

  /** Hears of bytes that the request lacks. Returns true if it will get them itself. */
  protected abstract boolean ask(LocalFile file, long offset, long length);

  protected final void addRange(EntitySpan range, LocalFile file) {
    file.expectExtents();
    ranges.add(range);
  }

  protected final void add(EntitySpan span, LocalFile file, EntityKey entity) {
    file.expectExtents();
    span.file = file;
    span.entity = entity;
    span.record = EntitySpan.UNKNOWN;
    span.isWhole = false;
    span.place = -1;
    extents.add(span);
  }

  protected final int count() {
    return extents.size();
  }

  /** Returns the place of so much memory, or -1 if there is no room. */
  public final long claim(long length, int alignment) {
    long place = (used + alignment - 1) & -alignment;
    if (place + length > MEMORY_BYTES) {
      return -1;
    }
    used = place + length;
    return place;
  }

  public final long addressOf(long place) {
    return memory.address() + place;
  }

  protected final void clear() {
    extents.clear();
    ranges.clear();
    used = 0;
  }
}
