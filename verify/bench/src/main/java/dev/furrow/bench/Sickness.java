package dev.furrow.bench;

import dev.furrow.core.FurrowException;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** What can befall one node for a while. */
enum Sickness {
  SLOW_DISK,
  FROZEN,
  KILLED;

  /** Linux can't delay one process's reads, but it can let one through every 200 ms. */
  private static final int SLOW_READS_PER_SECOND = 5;

  /** Returns once the node has been let go, or started again. */
  void inflict(Testbed testbed, String node, long until) {
    LocalCluster cluster = testbed.ownCluster();
    Runnable cure =
        switch (this) {
          case SLOW_DISK -> slowDisk(cluster.node(node).pid(), cluster.dir());
          case FROZEN -> {
            cluster.pause(node);
            yield () -> cluster.resume(node);
          }
          case KILLED -> {
            cluster.kill(node);
            yield () -> testbed.restart(node);
          }
        };
    try {
      Clock.sleepUntil(until);
    } finally {
      cure.run();
    }
  }

  private static Runnable slowDisk(long pid, Path data) {
    try {
      String limit = diskOf(data) + " " + SLOW_READS_PER_SECOND;
      Cgroup group = Cgroup.around(pid, "blkio");
      try {
        Files.writeString(group.file("blkio.throttle.read_iops_device"), limit);
      } catch (IOException e) {
        group.close();
        throw e;
      }
      return group::close;
    } catch (IOException e) {
      throw FurrowException.unavailable(
          "a disk cannot be slowed without the right to make blkio cgroups of version 1: " + e);
    }
  }

  /** Its numbers. A partition can't be limited. */
  private static String diskOf(Path data) throws IOException {
    long id = (Long) Files.getAttribute(data, "unix:dev");
    String numbers = ((id >> 8) & 0xfff) + ":" + ((id & 0xff) | ((id >> 12) & 0xfff00));
    Path device = Path.of("/sys/dev/block", numbers).toRealPath();
    Path disk = Files.exists(device.resolve("partition")) ? device.resolve("..") : device;
    return Files.readString(disk.resolve("dev")).strip();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  static final class Name extends EnumName<Sickness> {
    Name() {
      super(values());
    }
  }
}
