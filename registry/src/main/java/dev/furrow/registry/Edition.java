package dev.furrow.registry;

/**
 * The rules under which an entry was proposed. A member may replay an old entry that another has in
 * its snapshot, so a rule that changes what a command does applies only from its edition on.
 */
public enum Edition {
  /** Release 0.2.0 and before, whose entries name no edition. */
  FIRST,
  /** Builds between 0.2.0 and 0.3.0. */
  SECOND,
  THIRD;

  public static final Edition CURRENT = THIRD;
}
