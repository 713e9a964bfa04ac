package dev.furrow.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.furrow.catalog.Sha256;
import dev.furrow.core.DataPlace;
import dev.furrow.core.FurrowException;
import dev.furrow.net.LocalNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Keeps a data folder to one process, and to the node and cluster that first used it. */
final class DataFolder {
  private static final int MAX_BYTES = 512;

  private DataFolder() {}

  /** The folder is this process's until the result is closed. */
  static AutoCloseable claim(Path folder, LocalNode self) throws IOException {
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Path path = DataPlace.OWNER.in(folder);
    FileChannel file = FileChannel.open(path, CREATE, READ, WRITE);
    if (file.tryLock() == null) {
      throw FurrowException.refused("another node is running on " + folder);
    }
    String owner = "format 1, node %s of %s".formatted(self.name(), self.cluster());
    String found = new String(Channels.newInputStream(file).readNBytes(MAX_BYTES), UTF_8);
    String named = found.lines().findFirst().orElse("");
    if (!found.equals(sealed(named))) {
      // New or damaged. The timeline and the stores check their own contents against the registry.
      file.truncate(0).write(ByteBuffer.wrap(sealed(owner).getBytes(UTF_8)), 0);
      file.force(true);
    } else if (!named.equals(owner)) {
      throw FurrowException.refused(
          "%s says '%s', but this is '%s'; give this node its own folder"
              .formatted(path, named, owner));
    }
    return file;
  }

  private static String sealed(String owner) {
    return owner + "\n" + Sha256.hex(owner.getBytes(UTF_8)) + "\n";
  }
}
