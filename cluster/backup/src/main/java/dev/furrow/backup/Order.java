package dev.furrow.backup;

import java.util.List;

/**
 * What the leader asks of one node.
 *
 * @param time nothing that was accepted later is shipped
 * @param period how long a base serves before the next is due
 * @param tracks as a committed point has them
 */
record Order(Chapter chapter, long time, long period, List<Track> tracks) {}
