package dev.furrow.catalog.shards;

/**
 * A node that has joined the cluster. Whether it is alive is not recorded here.
 *
 * @param port its HTTP port; the transport and the registry use the next two
 * @param zone its failure domain; empty if none was given
 * @param draining whether its copies and partitions are being moved away
 * @param newestLevel the number of the newest level that its release knows; 0 until it has said
 */
public record NodeRecord(
    String name,
    String host,
    int port,
    String zone,
    boolean draining,
    int newestLevel,
    DiskRoom disk) {
  public NodeRecord {
    disk = disk == null ? DiskRoom.AMPLE : disk;
  }

  public NodeRecord(String name, String host, int port, String zone, boolean draining) {
    this(name, host, port, zone, draining, 0, DiskRoom.AMPLE);
  }

  public NodeRecord withNewestLevel(int newest) {
    return new NodeRecord(name, host, port, zone, draining, newest, disk);
  }

  public NodeRecord withDraining(boolean draining) {
    return new NodeRecord(name, host, port, zone, draining, newestLevel, disk);
  }

  public NodeRecord withDisk(DiskRoom room) {
    return new NodeRecord(name, host, port, zone, draining, newestLevel, room);
  }
}
