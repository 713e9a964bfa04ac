package dev.furrow.server.serving;

import dev.furrow.core.FurrowException;

/** Whose a refusal is, and how it is worded for others than its caller. */
public final class Refusals {
  private Refusals() {}

  /** Whether work on many rows can go on without the one that met it, unlike the cluster's. */
  public static boolean isOfOneRow(FurrowException refusal) {
    return switch (refusal.code()) {
      case GONE, TOO_LARGE, REFUSED, BAD_INPUT -> true;
      default -> false;
    };
  }

  /** Gate results and status are open to every token, so they quote nothing that a caller sent. */
  public static String withoutValues(FurrowException refusal) {
    return refusal.getMessage().replaceFirst("(?s): '.*", " has a value that does not fit");
  }
}
