package dev.furrow.catalog.access;

import dev.furrow.core.Micros;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which sources and views only some teams may read. Only today's rule is kept, since it holds for
 * every acceptance time.
 *
 * @param teams by a source's name or {@code view@vN}, those besides its own; absent if all may
 */
public record Readers(Map<String, List<String>> teams, @Micros long changedAt) {
  public static final Readers NONE = new Readers(Map.of(), 0);

  /** What a definition declares to lift a restriction. */
  public static final List<String> EVERYONE = List.of("*");

  public Readers {
    teams = Collections.unmodifiableMap(new TreeMap<>(teams));
  }
}
