package dev.furrow.timeline.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a member's files before Ratis does. Ratis fails alike whether they are damaged or the disk
 * is full, and takes some that it can't read for absent.
 */
final class RaftFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RaftFiles.class);
  private static final Pattern SEGMENT =
      Pattern.compile("^log_(?:inprogress_)?(\\d+)(?:-(\\d+))?$");
  private static final Pattern SNAPSHOT = Pattern.compile("snapshot\\.(\\d+)_\\d+");
  private static final Pattern TERM = Pattern.compile("(?m)^term=\\d{1,18}$");
  private static final Pattern VOTE = Pattern.compile("(?m)^votedFor=[\\w.-]*$");
  private static final String META = "raft-meta";

  /** The highest term and the newest membership that are known. */
  private record Log(long term, @Nullable LogEntryProto membership) {}

  private RaftFiles() {}

  /**
   * Cuts a bad end off the log, which makes it an old disk, and the gate makes that safe. A lone
   * member has nobody to recover from, so it drops only a write that never ended.
   *
   * @param firstVoters how many there are until the files name any
   * @throws DamagedLogException if anything else is wrong
   */
  static void check(Path group, int firstVoters) throws IOException {
    Path current = group.resolve("current");
    List<String> names = namesIn(current);
    long snapshotTerm = checkSnapshots(group.resolve("sm"));
    MembershipFile members = new MembershipFile(current);
    List<MatchResult> segments =
        names.stream()
            .flatMap(name -> SEGMENT.matcher(name).results())
            .sorted(comparingLong(name -> Long.parseLong(name.group(1))))
            .toList();
    LogEntryProto applied = members.read();
    Log log = checkLog(current, segments, applied, firstVoters);
    if (snapshotTerm > 0 && log.membership() == null) {
      throw new DamagedLogException(members.path() + " is damaged");
    }
    if (applied == null) {
      // Ratis would go by whatever it can read.
      Files.deleteIfExists(members.path());
    }
    long term = Math.max(snapshotTerm, log.term());
    String meta = names.contains(META) ? Files.readString(current.resolve(META), ISO_8859_1) : "";
    if (!names.isEmpty() && !(TERM.matcher(meta).find() && VOTE.matcher(meta).find())) {
      // Ratis empties this file if it changes terms on a full disk. The gate covers a lost vote.
      LOG.warn("{} has lost its vote, and goes back to term {}", current.resolve(META), term);
      Files.writeString(current.resolve(META), "term=" + term + "\nvotedFor=\n");
    }
  }

  /** Returns the highest term. A checksum that a full disk left empty would hide its snapshot. */
  private static long checkSnapshots(Path folder) throws IOException {
    long term = 0;
    for (String name : namesIn(folder)) {
      Matcher snapshot = SNAPSHOT.matcher(name);
      if (snapshot.matches()) {
        term = Math.max(term, Long.parseLong(snapshot.group(1)));
      } else if (name.endsWith(".md5") && Files.readAllBytes(folder.resolve(name)).length == 0) {
        Files.delete(folder.resolve(name));
      }
    }
    return term;
  }

  private static Log checkLog(
      Path folder, List<MatchResult> names, @Nullable LogEntryProto applied, int firstVoters)
      throws IOException {
    LogEntryProto membership = applied;
    long term = 0;
    long next = -1;
    for (MatchResult name : names) {
      Path file = folder.resolve(name.group());
      RaftLogFile segment = new RaftLogFile(Files.readAllBytes(file));
      long first = Long.parseLong(name.group(1));
      if (next >= 0 && first != next) {
        throw new DamagedLogException(folder + " has no file that begins with entry " + next);
      }
      next = first + segment.entries();
      term = Math.max(term, segment.lastTerm());
      if (segment.lastMembership() instanceof LogEntryProto logged
          && (membership == null || logged.getIndex() > membership.getIndex())) {
        membership = logged;
      }
      boolean open = name.group(2) == null;
      if (segment.isSound() && (open || next - 1 == Long.parseLong(name.group(2)))) {
        continue;
      }
      boolean last = name.equals(names.getLast());
      boolean alone =
          (membership == null ? firstVoters : membership.getConfigurationEntry().getPeersCount())
              == 1;
      if (!last || (alone && !(open && segment.isTorn()))) {
        throw new DamagedLogException(file + " is damaged");
      }
      LOG.warn("{} is torn or damaged from entry {}, and is cut off there", file, next);
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.truncate(segment.soundBytes()).force(true);
      }
      Files.move(file, folder.resolve("log_inprogress_" + first));
    }
    return new Log(term, membership);
  }

  /** Ratis's AtomicFileOutputStream would put in place what a full disk has cut short. */
  static void replace(Path file, byte[] bytes) throws IOException {
    Path draft = file.resolveSibling("draft");
    try {
      Files.write(draft, bytes, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  static Path emptied(Path folder) throws IOException {
    for (String name : namesIn(Files.createDirectories(folder))) {
      Files.deleteIfExists(folder.resolve(name));
    }
    return folder;
  }

  private static List<String> namesIn(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.map(file -> file.getFileName().toString()).toList();
    } catch (NoSuchFileException firstStart) {
      return List.of();
    }
  }
}
