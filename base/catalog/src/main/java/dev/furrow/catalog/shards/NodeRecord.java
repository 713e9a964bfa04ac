package dev.furrow.catalog.shards;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * A node that has joined the cluster. Whether it is alive is not recorded here.
 *
 * @param port its HTTP port; the transport and the registry use the next two
 * @param zone its failure domain; empty if none was given
 * @param draining whether its copies and partitions are being moved away
 * @param newestLevel the number of the newest level that its release knows; 0 until it has said
 * @param group the number that it shares with the nodes that should keep the same shards, or 0
 * @param loggingProcess the id of the last of its processes to have made decisions, or 0
 */
public record NodeRecord(
    String name,
    String host,
    int port,
    String zone,
    boolean draining,
    int newestLevel,
    DiskRoom disk,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int group,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long loggingProcess) {
  public NodeRecord {
    disk = disk == null ? DiskRoom.AMPLE : disk;
  }

  public NodeRecord(String name, String host, int port, String zone, boolean draining) {
    this(name, host, port, zone, draining, 0, DiskRoom.AMPLE, 0, 0);
  }

  public NodeRecord withNewestLevel(int newest) {
    return new NodeRecord(name, host, port, zone, draining, newest, disk, group, loggingProcess);
  }

  public NodeRecord withDraining(boolean draining) {
    return new NodeRecord(
        name, host, port, zone, draining, newestLevel, disk, group, loggingProcess);
  }

  public NodeRecord withDisk(DiskRoom room) {
    return new NodeRecord(
        name, host, port, zone, draining, newestLevel, room, group, loggingProcess);
  }

  public NodeRecord withGroup(int number) {
    return new NodeRecord(
        name, host, port, zone, draining, newestLevel, disk, number, loggingProcess);
  }

  public NodeRecord withLoggingProcess(long processId) {
    return new NodeRecord(name, host, port, zone, draining, newestLevel, disk, group, processId);
  }
}
