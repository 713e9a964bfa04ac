package dev.furrow.acceptance;

import dev.furrow.files.Folders;
import dev.furrow.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.stream.Stream;

/** A snapshot of a node's data folder. */
record OldDisk(LocalCluster nodes, String node, Path snapshot) {
  /** Stops the node in good order, and leaves it down. */
  static OldDisk of(TestCluster cluster, String node) throws IOException {
    OldDisk disk =
        new OldDisk(cluster.nodes(), node, cluster.dir().resolve(UUID.randomUUID().toString()));
    cluster.nodes().process(node).stop();
    // A huge sparse file, which the next start deletes.
    Files.deleteIfExists(disk.folder().resolve("archive-scratch/cache"));
    try (Stream<Path> tree = Files.walk(disk.folder())) {
      for (Path path : tree.toList()) {
        Files.copy(path, disk.snapshot.resolve(disk.folder().relativize(path)));
      }
    }
    return disk;
  }

  /** Restarts the node on it. */
  void putBack() throws IOException {
    nodes.kill(node);
    Folders.delete(folder());
    Files.move(snapshot, folder());
    nodes.startMissing();
  }

  private Path folder() {
    return Path.of(nodes.node(node).dataDir());
  }
}
