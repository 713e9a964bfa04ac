package dev.furrow.timeline.wire;

import dev.furrow.timeline.recovery.Voter;
import java.util.List;

/**
 * A place in the registry, as its founder or its leader offers it.
 *
 * @param history random and never 0; chosen when the registry was founded
 * @param firstVoters the founders, or the members at the time of enlistment
 */
public record Seat(long history, List<Voter> firstVoters) {}
