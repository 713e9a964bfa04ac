package dev.furrow.timeline.member;

import dev.furrow.timeline.recovery.RandomIds;
import dev.furrow.timeline.wire.CheckedFile;
import dev.furrow.timeline.wire.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a node keeps for its seat in the registry: the disk's id, the seat, and Raft's files. */
final class MemberDisk {
  /** With no seat, the id only waits to be named among the founders. */
  record Label(long id, @Nullable Seat seat) {}

  private final CheckedFile<Label> file;
  private final Path raftFolders;
  private volatile Label label;
  private boolean neverUsed;

  MemberDisk(Path folder) throws IOException {
    file = new CheckedFile<>(folder.resolve("seat"), Label.class);
    raftFolders = folder.resolve("raft");
    Label stored = file.read();
    neverUsed = stored == null;
    label = stored != null ? stored : new Label(RandomIds.next(), null);
    if (stored == null) {
      file.write(label);
    }
  }

  Label label() {
    return label;
  }

  Path raftFolder() {
    return raftFolders.resolve(Long.toHexString(label.id()));
  }

  void take(Seat seat) throws IOException {
    write(new Label(label.id(), seat));
  }

  /** Gives up the seat for good. The disk gets a new id, so its old promises bind nobody. */
  void erase() throws IOException {
    write(new Label(RandomIds.next(), null));
    neverUsed = true;
    if (Files.exists(raftFolders)) {
      try (Stream<Path> tree = Files.walk(raftFolders)) {
        for (Path path : tree.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** True at most once per id: this process made the id, so the disk has forgotten nothing. */
  boolean claimFirstUse() {
    boolean first = neverUsed;
    neverUsed = false;
    return first;
  }

  private void write(Label next) throws IOException {
    file.write(next);
    label = next;
  }
}
