package dev.furrow.net;

import dev.furrow.net.MessageType.Lane;

/**
 * One of the connections to a node. Only {@link Lane#REQUESTS} has several, by the caller's loop.
 */
record Track(Lane lane, int number) {
  /** Further loops share these, so that large nodes in a large cluster keep few connections. */
  private static final int MOST_OF_A_LANE = 4;

  static Track forThisThread(Lane lane) {
    if (lane != Lane.REQUESTS) {
      return new Track(lane, 0);
    }
    return Crew.Member.ofThisThread() instanceof Crew.Member member
        ? new Track(lane, member.place() % MOST_OF_A_LANE)
        : new Track(Lane.DATA, 0);
  }
}
