package dev.furrow.catalog;

import com.github.benmanes.caffeine.cache.Interner;

/** Keeps one instance in a process of each immutable value that many records repeat. */
public final class Shared {
  private static final Interner<Object> VALUES = Interner.newWeakInterner();

  private Shared() {}

  @SuppressWarnings("unchecked") // It is equal to the value.
  public static <T> T of(T value) {
    return (T) VALUES.intern(value);
  }
}
