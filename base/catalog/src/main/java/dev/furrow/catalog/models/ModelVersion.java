package dev.furrow.catalog.models;

import dev.furrow.core.FurrowException;
import dev.furrow.core.Micros;

/** An immutable version of a model. Versions count from 1, but skip lost numbers. */
public record ModelVersion(
    ModelSpec spec, int version, String digest, String author, @Micros long registeredAt) {

  /** Throws REFUSED if its manifest has no reasons. */
  public void requireReasons() {
    if (spec.reasons() == null) {
      throw FurrowException.refused(
          "version %d of %s has no `reasons` in its manifest".formatted(version, spec.name()));
    }
  }
}
