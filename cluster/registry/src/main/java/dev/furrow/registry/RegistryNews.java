package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A member's state, and how it came about since some time.
 *
 * @param followsOn whether the time that was asked about is in this member's history
 * @param rulings those that did more than cut, encoded; null if some are no longer kept
 * @param snapshot see {@link Registry#freeze}; null unless it was asked for
 */
public record RegistryNews(
    long time,
    Catalog catalog,
    boolean followsOn,
    @Nullable List<byte[]> rulings,
    @Nullable Supplier<byte[]> snapshot) {}
