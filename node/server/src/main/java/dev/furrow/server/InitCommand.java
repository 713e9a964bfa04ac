package dev.furrow.server;

import dev.furrow.archive.ObjectStore;
import dev.furrow.backup.ArchiveRestore;
import dev.furrow.backup.FolderRestore;
import dev.furrow.catalog.access.Token;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Json;
import dev.furrow.core.ShardMap;
import dev.furrow.core.Times;
import dev.furrow.core.UnknownLevelException;
import dev.furrow.core.backup.ArchiveSettings;
import dev.furrow.core.backup.ArchiveUrl;
import dev.furrow.core.backup.RestoreOptions;
import dev.furrow.net.ClusterIdentity;
import dev.furrow.net.ClusterIdentity.Founder;
import dev.furrow.net.NodeAddress;
import dev.furrow.server.archive.NodeArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    mixinStandardHelpOptions = true,
    description = "Creates a cluster's identity and keys, and prints the administrator's token.")
@SuppressWarnings("NullAway.Init") // picocli sets the required options.
final class InitCommand implements Callable<Integer> {
  static final String NAME = "[A-Za-z0-9][\\w.-]{0,62}";

  private static final Pattern FOUNDER =
      Pattern.compile("(" + NAME + ")=([^@=]+)(?:@(" + NAME + "))?");
  private static final int SHARDS_PER_NODE = 4;

  @Option(
      names = "--dir",
      required = true,
      description = "The folder to create; copy it to every node.")
  Path folder;

  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "NAME=HOST:PORT[@ZONE]",
      description = "The first nodes.")
  List<String> nodes;

  @Option(names = "--shards", description = "How many to start with. Default: 4 for each node.")
  @Nullable Integer shards;

  @Option(
      names = "--copies",
      description = "Copies of each shard. Default: 3, or one on each node if fewer.")
  @Nullable Integer copies;

  // Off by default: loopback traffic stays on the machine, and callers then need no CA file. On, it
  // is encrypted, and a local score took 0.12-0.15 ms against 0.11-0.17 without. Turn it on to
  // rehearse production, or on a shared machine. See journal/other-calls.md.
  @Option(names = "--tls", description = "Use TLS on loopback too. Elsewhere it is always on.")
  boolean tls;

  @Option(names = "--restore", description = "Start from this archive's URL or backup's folder.")
  @Nullable String restore;

  @Option(names = "--at", description = "The archive's instant to restore. Default: the newest.")
  @Nullable String at;

  @Option(names = "--from-cluster", description = "Which of the archive's clusters to restore.")
  @Nullable String fromCluster;

  @Option(names = "--nothing-lost", description = "Confirm the restore, for this reason.")
  @Nullable String nothingLost;

  @Option(names = "--drill", description = "Another cluster, of which nothing counts.")
  List<String> drills = new ArrayList<>();

  @Option(names = "--served", description = "Another cluster, whose withdrawals hold.")
  List<String> served = new ArrayList<>();

  @Option(names = "--archive", description = "s3://BUCKET/PREFIX or file:///FOLDER.")
  @Nullable String archive;

  @Option(names = "--restore-window", description = "How far back the archive can restore.")
  @Nullable String restoreWindow;

  @Override
  public Integer call() throws IOException {
    List<Founder> founders = nodes.stream().map(InitCommand::founder).toList();
    if (founders.stream().map(Founder::name).distinct().count() < founders.size()
        || founders.stream().map(Founder::address).distinct().count() < founders.size()) {
      throw FurrowException.badInput("each node needs its own name and address");
    }
    RestoreOptions from =
        RestoreOptions.parse(restore, at, fromCluster, nothingLost, drills, served);
    ArchiveSettings archiving = ArchiveSettings.parse(archive, restoreWindow);
    if (from != null && folder.toFile().list() instanceof String[] names && names.length > 0) {
      throw FurrowException.refused(folder + " is not empty; restore into a new folder");
    }
    String token = Token.newSecret();
    try {
      if (from == null) {
        int count = shards == null ? SHARDS_PER_NODE * founders.size() : shards;
        createIdentity(founders, count, token, archiving, _ -> {});
      } else if (from.archive() instanceof ArchiveUrl url) {
        try (ObjectStore store = ObjectStore.at(url)) {
          ArchiveRestore found = new ArchiveRestore(store, from);
          // Old history stays where it is, unless another archive is named.
          ArchiveSettings own = archiving == null ? new ArchiveSettings(url, null) : archiving;
          createIdentity(
              founders,
              restoredShards(found.shardCount()),
              token,
              own,
              cluster -> found.prepare(cluster, !own.url().equals(url), Times.wallClock(), folder));
        }
      } else {
        FolderRestore found = new FolderRestore(from);
        int count = restoredShards(found.shardCount());
        found.verify();
        if (archiving != null) {
          NodeArchive.prepare(archiving.url());
          try (ObjectStore store = ObjectStore.at(archiving.url())) {
            found.consult(store);
          }
        }
        createIdentity(founders, count, token, archiving, _ -> found.prepare(folder));
      }
    } catch (UnknownLevelException e) {
      throw FurrowException.badInput("the backup is of a later release; restore it with that one");
    }
    System.out.println(Json.MAPPER.writeValueAsString(Map.of("token", token)));
    return 0;
  }

  /** Writes what a cluster starts from into its identity folder. */
  private interface Start {
    void write(String cluster) throws IOException;
  }

  /** The identity goes last, so that a restore that fails leaves none that would start empty. */
  private void createIdentity(
      List<Founder> founders,
      int shardCount,
      String token,
      @Nullable ArchiveSettings archiving,
      Start start)
      throws IOException {
    ClusterIdentity identity =
        ClusterIdentity.generate(
            founders,
            within("--shards", shardCount, ShardMap.MAX_SHARDS),
            within(
                "--copies",
                copies == null ? Math.min(3, founders.size()) : copies,
                founders.size()),
            Token.hashOf(token),
            tls);
    if (archiving != null) {
      NodeArchive.prepare(archiving.url());
    }
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    start.write(identity.id().toString());
    identity.write(folder);
    if (archiving != null) {
      archiving.write(folder);
    }
  }

  private int restoredShards(int count) {
    if (shards != null && shards != count) {
      throw FurrowException.badInput(
          "the backup has " + count + " shards, and a restore keeps them; leave out --shards");
    }
    return count;
  }

  private static Founder founder(String text) {
    Matcher parts = FOUNDER.matcher(text);
    if (!parts.matches()) {
      throw FurrowException.badInput(
          "'" + text + "' is not a node such as n1=db1.internal:7400@east");
    }
    String zone = parts.group(3) == null ? "" : parts.group(3);
    return new Founder(parts.group(1), NodeAddress.parse(parts.group(2)), zone);
  }

  private static int within(String option, int value, int most) {
    if (value < 1 || value > most) {
      throw FurrowException.badInput(option + " must be from 1 to " + most + ", not " + value);
    }
    return value;
  }
}
