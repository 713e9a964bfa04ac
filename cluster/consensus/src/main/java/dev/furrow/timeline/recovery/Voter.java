package dev.furrow.timeline.recovery;

import java.util.List;

/**
 * A registry member. The vote belongs to the disk, so a node with a new disk is a new voter.
 *
 * @param disk random, and chosen when the node first finds its disk empty
 */
public record Voter(String node, long disk) {
  @Override
  public String toString() {
    return node + "." + Long.toHexString(disk);
  }

  public static List<String> nodesOf(List<Voter> voters) {
    return voters.stream().map(Voter::node).distinct().toList();
  }

  public static Voter parse(String text) {
    int dot = text.lastIndexOf('.');
    return new Voter(text.substring(0, dot), Long.parseUnsignedLong(text.substring(dot + 1), 16));
  }
}
