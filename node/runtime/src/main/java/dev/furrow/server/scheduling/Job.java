package dev.furrow.server.scheduling;

import org.jspecify.annotations.Nullable;

/** Work that some node takes up again after a crash. It has the same name on every node. */
public record Job(String name, @Nullable Integer partition) {
  public static Job named(String name) {
    return new Job(name, null);
  }

  @Override
  public String toString() {
    return partition == null ? name : name + ", partition " + partition;
  }
}
