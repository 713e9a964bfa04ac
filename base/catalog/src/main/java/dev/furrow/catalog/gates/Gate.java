package dev.furrow.catalog.gates;

import dev.furrow.core.Micros;
import org.jspecify.annotations.Nullable;

/**
 * A model's gate. Its version rises when its checks change, which voids earlier results.
 *
 * @param policy the {@link Policy} that it stands for; null for the model's own
 */
public record Gate(
    GateDefinition definition, int version, @Micros long changedAt, @Nullable String policy) {}
